// Follows validators that move, by the same rules as the Go client.

import { readValidator } from "../chain/provider.gen.js";
import type { Validator } from "../chain/set.js";
import { formatTime, parseTime } from "../chain/time.js";
import type { Addresses, Attempt } from "../nodes/nodes.js";
import { shiftPort } from "../nodes/service.js";
import { briefly, untilAborted } from "../nodes/waiting.js";
import type { Source } from "../verify/history.js";
import type { Profile } from "./profile.js";

/** How often a client that is in use asks where the validators are. Their set does not show a move of an API alone. */
const lookEveryMs = 60_000;
/** Spaces the looks while the set does show a move. */
const lookAgainAfterMs = 1000;

const placesOf = (validators: readonly Validator[]) =>
  validators.map(({ name, address }) => `${name} ${address}`).join();

/** Returns the provider APIs of the validators in the set, proven. */
async function publishedUrls(provider: Source, attempt: Attempt): Promise<string[]> {
  const lowest = Math.max(provider.history.highest, provider.history.trust.checkpoint.provider_height);
  const apis = new Map<string, string>();
  let names: string[] | undefined;
  // Each page brings the first name that is missing, so the set's size bounds them.
  for (let from: string | undefined = ""; from !== undefined; from = names.find((name) => !apis.has(name))) {
    const state = await provider.history.state(attempt, "validators", { from }, lowest);
    const { signed } = state;
    if (Date.now() - parseTime(signed.header.time) > lookEveryMs) throw new Error("it has no recent block");
    for (const { Name, API } of state.shown("a/v", readValidator)) apis.set(Name, API);
    if (from && !apis.has(from)) throw new Error(`it does not show validator ${from}`);
    names ??= signed.signers.members.map(({ name }) => name);
  }
  return (names ?? []).map((name) => `http://${apis.get(name)}`).filter((url) => URL.canParse(url));
}

/** Where a network's nodes are. */
export class Directory {
  #providers: readonly string[];
  #published: readonly string[];
  /** The checkpoint's validators as of the last look that succeeded, if they are known to have been followed. */
  #looked: readonly Validator[] | undefined;
  #lookedAt: number;
  #lookedHeight: number | undefined;
  #triedAt: number;
  #look: Promise<void> | undefined;
  /** Whether earlier runs have left a look undone, for which this one has not waited yet. */
  #isBehind: boolean;
  #catchingUp: Promise<void> | undefined;
  readonly #provider: () => Source;

  constructor({ providers, published = [], look_due, looked_at, checkpoint }: Profile, provider: () => Source) {
    [this.#providers, this.#published, this.#provider] = [providers, published, provider];
    this.#lookedAt = Math.min(Date.now(), looked_at ? parseTime(looked_at) : Date.now());
    [this.#looked, this.#triedAt] = look_due ? [undefined, 0] : [checkpoint.validators, this.#lookedAt];
    this.#isBehind = Date.now() - this.#triedAt >= lookEveryMs;
  }

  /** Waits briefly for a look that was due from the start, or a program that runs only briefly would never finish one. */
  async catchUp(signal?: AbortSignal): Promise<void> {
    if (!this.#isBehind) return;
    this.#lookIfDue();
    this.#catchingUp ??= briefly(async () => this.#look);
    await untilAborted(this.#catchingUp, signal);
    this.#isBehind = false;
  }

  /** Returns a profile with what has been learned. */
  writeInto({ look_due: _, ...profile }: Profile): Profile {
    if (this.#published.length === 0) return profile;
    const due = this.#showsMove() && { look_due: true };
    const looked_at = formatTime(this.#lookedAt);
    const height = this.#lookedHeight && { looked_height: this.#lookedHeight };
    return { ...profile, providers: this.#providers, published: this.#published, looked_at, ...height, ...due };
  }

  /** Returns where the ledger in a slot is. Each use of it starts a look if one is due, and none waits for that. */
  addressesOf(slot: number): Addresses {
    let [asOf, urls]: [readonly string[] | undefined, string[]] = [undefined, []];
    return () => {
      this.#lookIfDue();
      if (asOf !== this.#providers) {
        asOf = this.#providers;
        urls = asOf.flatMap((url) => shiftPort(url, slot) ?? []);
      }
      return urls;
    };
  }

  #showsMove(): boolean {
    const { validators } = this.#provider().history.trust.checkpoint;
    if (this.#looked && validators !== this.#looked && placesOf(validators) === placesOf(this.#looked))
      this.#looked = validators;
    return validators !== this.#looked;
  }

  #lookIfDue(): void {
    if (this.#published.length === 0 || this.#look) return;
    if (Date.now() - this.#triedAt < (this.#showsMove() ? lookAgainAfterMs : lookEveryMs)) return;
    // The look's own calls come by here, so it must be on record before it starts.
    this.#look = Promise.resolve().then(() => this.#lookNow());
  }

  async #lookNow(): Promise<void> {
    const provider = this.#provider();
    const { validators } = provider.history.trust.checkpoint;
    try {
      this.#follow(await provider.nodes.askOnce((attempt) => publishedUrls(provider, attempt)));
      [this.#looked, this.#lookedAt, this.#lookedHeight] = [validators, Date.now(), provider.history.highest];
    } catch {
      // It is tried again.
    }
    [this.#triedAt, this.#look] = [Date.now(), undefined];
  }

  /** Takes only what has changed since the last look, so whatever the user added or removed stays that way. */
  #follow(published: readonly string[]): void {
    const kept = this.#providers.filter((url) => published.includes(url) || !this.#published.includes(url));
    const added = published.filter((url) => !this.#published.includes(url) && !kept.includes(url));
    if (kept.length + added.length === 0 || published.length === 0) return;
    if (added.length > 0 || kept.length < this.#providers.length) this.#providers = [...kept, ...new Set(added)];
    this.#published = published;
  }
}
