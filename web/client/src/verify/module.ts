// A module's query is verified by running it here, over the node's proof of all that it reads.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { Reader } from "../chain/codec.js";
import { readProgress } from "../chain/consumer.gen.js";
import type { Header } from "../chain/header.js";
import { PartialState } from "../chain/state.js";
import { parseTime } from "../chain/time.js";
import { UnreachableError } from "../errors.js";
import type { QueryResponse } from "../gen/harbor/v1/ledger_pb.js";
import { Guest, type Moment, type Outcome } from "../module/guest.js";
import { hostOver } from "../module/host.js";
import { join } from "../module/interrupt.js";
import type { Attempt } from "../nodes/nodes.js";
import { untilAborted } from "../nodes/waiting.js";
import type { Source } from "./history.js";
import { required } from "./messages.js";
import { provenRules } from "./state.js";

const mostModuleBytes = 16 << 20;
/** A node has this long for each MiB of a module. */
const slowestMiBMs = 30_000;

/** A query's outcome, with the facts that say whether its block can have been undone. */
export type DatedAnswer = Pick<
  QueryResponse,
  "answerJson" | "failure" | "detail" | "height" | "timeMs" | "leaseEndMs" | "leastWaitMs" | "nodeTimeMs"
>;

/** The queries of one ledger's module. It keeps the module that it last needed. */
export class ModuleQueries {
  readonly #source: Source;
  #newest?: { hash: string; starting: Promise<Guest>; guest?: Guest };

  constructor(source: Source) {
    this.#source = source;
  }

  /** Returns what the ledger's module answers, at a block that is no older than any seen. */
  async ask(name: string, requestJson: string, signal?: AbortSignal): Promise<DatedAnswer> {
    const { nodes, history } = this.#source;
    // A proof names the module that it needs. So the first try only learns which that is, as does one after an upgrade.
    for (;;) {
      const message = { name, requestJson, prove: true, minHeight: BigInt(history.stateFloor) };
      const { module, answer } = await nodes.ask(async (attempt) => {
        const response = await attempt.service.query(message, attempt.options);
        const { header } = await history.believe(attempt, response.block);
        if (header.height < message.minHeight) throw new Error(`it answered from block ${header.height}, which is old`);
        if (history.isUndone(header.height)) throw new Error(`its block ${header.height} was undone`);
        return this.#check(header, message, response);
      }, signal);
      if (answer) return answer;
      if (!module || !(await this.#start(module, signal)).has(name)) {
        throw new RangeError(`${this.#source.name} runs no module with a query ${name}; use queryUnverified`);
      }
    }
  }

  #check(header: Header, { name, requestJson }: { name: string; requestJson: string }, response: QueryResponse) {
    const state = new PartialState(header.state, response.proof);
    const moment = momentOf(header, state);
    const stored = moment.ledger > 0 && moment.rules >= provenRules && state.get(utf8ToBytes("c/module/"));
    const module = stored ? bytesToHex(stored) : undefined;
    const guest = this.#newest?.hash === module ? this.#newest?.guest : undefined;
    if (!guest?.has(name)) return { module };

    let outcome: Outcome;
    try {
      outcome = guest.query(name, requestJson, moment, hostOver(state, moment.ledger));
    } catch (cause) {
      throw response.failure ? unproven(response) : cause;
    }
    // There is no fuel here, so only the node can say whether the query is within its limits.
    if (outcome.failure !== response.failure || outcome.json !== response.answerJson) {
      throw response.failure ? unproven(response) : new Error("its answer is not what its proof gives");
    }
    const block = { height: BigInt(header.height), timeMs: BigInt(moment.timeMs), ...leaseOf(state) };
    return { module, answer: { ...response, ...block, detail: outcome.detail } };
  }

  /** Calls share one download, so only a caller's own wait ends with its signal. */
  #start(hash: string, signal?: AbortSignal): Promise<Guest> {
    if (this.#newest?.hash !== hash) {
      const newest = { hash, starting: this.#fetch(hash).then(Guest.start) };
      this.#newest = newest;
      newest.starting.then(
        (guest) => Object.assign(newest, { guest }),
        () => Object.assign(newest, { hash: "" }),
      );
    }
    return untilAborted(this.#newest.starting, signal);
  }

  /** It asks one node at a time, since several copies of so large a file would only share the link. */
  async #fetch(hash: string): Promise<Uint8Array> {
    const { nodes, name } = this.#source;
    const deadline = performance.now() + nodes.patienceMs;
    for (let tries = 1; ; tries++) {
      const attempt = nodes.attempt();
      try {
        return await download(attempt, hash);
      } catch (cause) {
        nodes.moveOn(attempt);
        if (tries >= nodes.count && performance.now() > deadline)
          throw new UnreachableError(`no node of ${name} served its module: ${cause}`, { cause });
        await nodes.pauseAfter(tries);
      }
    }
  }
}

async function download({ service }: Attempt, hash: string): Promise<Uint8Array> {
  const [parts, stopper, began] = [[] as Uint8Array[], new AbortController(), performance.now()];
  const giveUp = () => stopper.abort(new Error("it sent the module too slowly"));
  let [size, timer] = [0, setTimeout(giveUp, slowestMiBMs)];
  try {
    for await (const { data } of service.getModule({ sha256: hash }, { signal: stopper.signal })) {
      size += data.length;
      if (size > mostModuleBytes || data.length === 0) throw new RangeError("it sent a module that does not end");
      parts.push(data);
      clearTimeout(timer);
      timer = setTimeout(giveUp, began + (1 + size / 2 ** 20) * slowestMiBMs - performance.now());
    }
  } finally {
    clearTimeout(timer);
    stopper.abort();
  }
  const code = join(parts);
  if (bytesToHex(sha256(code)) !== hash) throw new Error("it sent a module with another hash");
  return code;
}

const unproven = ({ failure, detail }: QueryResponse) =>
  new Error(`it says that the query fails with ${failure.slice(0, 32)} (${detail.slice(0, 200)}), which is not proven`);

function leaseOf(state: PartialState): Pick<DatedAnswer, "leaseEndMs" | "leastWaitMs"> {
  const { P, Settings, Retiring, RetireAt } = readProgress(
    new Reader(required(state.get(utf8ToBytes("c/progress/")), "lease")),
  );
  const end = P.Time + Settings.TrustPeriod;
  return {
    leaseEndMs: Retiring && RetireAt < end ? RetireAt : end,
    leastWaitMs: Retiring ? 0n : Settings.MaturityPeriod,
  };
}

/** An application's height counts turns, so the quick blocks that the record of the rules counts are left out. */
function momentOf(header: Header, state: PartialState): Moment {
  const record = bytesToHex(state.get(utf8ToBytes("l/rules")) ?? Uint8Array.of(0, 0, 0, 1));
  const [rules, quickBlocks] = [Number.parseInt(record.slice(0, 8), 16), Number.parseInt(record.slice(8) || "0", 16)];
  const { network, ledger_id: ledger } = header;
  return { network, ledger, rules, height: header.height - quickBlocks, timeMs: parseTime(header.time) };
}
