import type { Service } from "./api.js";
import type { Domain } from "./chain/header.js";
import type { Operation } from "./chain/transaction.js";
import type { Cancellable, Ledger } from "./ledger.js";
import { checkServes, type Nodes } from "./nodes.js";
import { checkRequest, type Description, describedOperation } from "./schema.js";

/** A ledger's operations and queries, by name. Get one from Ledger.application. */
export class Application {
  readonly #ledger: Ledger;

  constructor(
    ledger: Ledger,
    readonly description: Description,
  ) {
    this.#ledger = ledger;
  }

  /** Makes an operation to sign. An ArgumentError names the field that is wrong, missing or unknown. */
  operation(name: string, values: unknown = {}): Operation {
    return describedOperation(this.description, name, values);
  }

  /** Is Ledger.queryUnverified, which first checks the request as `operation` does. */
  async queryUnverified<T>(name: string, request: unknown = {}, options: Cancellable = {}): Promise<T> {
    checkRequest(this.description, name, request);
    return this.#ledger.queryUnverified<T>(name, request, options);
  }
}

/**
 * No block commits to a description, and a false one could reorder the arguments that a key signs. So two nodes must
 * give the same, unless the client knows only one.
 */
export function fetchDescription(nodes: Nodes, domain: Domain, signal?: AbortSignal): Promise<Description> {
  const witnesses = new Map<Service, string>();
  return nodes.ask(async (attempt) => {
    const { service, options } = attempt;
    await checkServes(attempt, domain);
    const { descriptionJson } = await service.getApplication({}, options);
    const agreeing = [...witnesses.set(service, descriptionJson).values()].filter((text) => text === descriptionJson);
    if (agreeing.length < Math.min(nodes.count, 2)) throw new Error("no second node gives the same description");
    return JSON.parse(descriptionJson) as Description;
  }, signal);
}
