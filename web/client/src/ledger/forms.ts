// A transaction names only an operation's kind, and a builder may have given a built-in kind other arguments.

import { builtInForms } from "../application/forms.gen.js";
import { ArgumentError, type Description, formOf, readAlike, type Type } from "../application/schema.js";
import { checkServes } from "../nodes/nodes.js";
import { untilAborted } from "../nodes/waiting.js";
import type { Entry } from "../standing/catalog.js";
import { fetchDescription } from "./application.js";

const builtInApplications = ["payments", "items", "lending"];
const forms: ReadonlyMap<string, Type> = new Map(Object.entries(builtInForms));

/** Shares one call among all who ask, and keeps its answer unless it fails. */
function once<T>(fetch: () => Promise<T>): (signal?: AbortSignal) => Promise<T> {
  let answer: Promise<T> | undefined;
  return (signal) => {
    answer ??= fetch().catch((error: unknown) => {
      answer = undefined;
      throw error;
    });
    return untilAborted(answer, signal);
  };
}

/** Checks built-in operations against one ledger's own. An operation's form never changes, so each is checked once. */
export class FormCheck {
  readonly #entry: Entry;
  readonly #checks = new Map<string, (signal?: AbortSignal) => Promise<void>>();

  constructor(entry: Entry) {
    this.#entry = entry;
  }

  /** Throws an ArgumentError if the ledger would read one of these kinds differently, or lacks it. */
  async check(kinds: readonly string[], signal?: AbortSignal): Promise<void> {
    await Promise.all(
      kinds.map((kind) => {
        const check = this.#checks.get(kind) ?? once(() => this.#checkAnew(kind));
        this.#checks.set(kind, check);
        return check(signal);
      }),
    );
  }

  async #checkAnew(kind: string): Promise<void> {
    const formIn = ({ operations }: Description) => operations.find(({ name }) => name === kind)?.arguments;
    const fits = (form?: Type) => form !== undefined && readAlike(form, forms.get(kind));
    // One node is enough to confirm an application that the genesis names.
    if ((await this.#hasBuiltInName()) && fits(await this.#askOneNode(formIn))) return;
    // A profile that reaches only a follower or a proxy gets no signed one. A false word only lets a mistake through.
    const form = await fetchDescription(this.#entry).then(formIn, () => this.#askOneNode(formIn));
    if (fits(form)) return;
    const difference = form
      ? `takes ${formOf(form)} for "${kind}", unlike the built-in operation`
      : `has no operation "${kind}"`;
    throw new ArgumentError(`${this.#entry.name} ${difference}; ledger.application() gives its own operations`);
  }

  async #hasBuiltInName(): Promise<boolean> {
    const { id, nodes, history } = this.#entry;
    if (id === 0) return true;
    this.#entry.application ??= (await nodes.ask((attempt) => history.genesis(attempt))).terms?.application;
    return builtInApplications.includes(this.#entry.application ?? "");
  }

  #askOneNode<T>(pick: (description: Description) => T): Promise<T> {
    const { nodes, history } = this.#entry;
    return nodes.ask(async (attempt) => {
      const [answer] = await Promise.all([
        attempt.service.getApplication({}, attempt.options),
        checkServes(attempt, history.domain),
      ]);
      return pick(JSON.parse(answer.descriptionJson));
    });
  }
}
