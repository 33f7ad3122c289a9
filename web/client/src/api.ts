// A node's API as it is, with nothing verified. This entry point holds no cryptography, so it is small.

import { type Client, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { LedgerService } from "./gen/harbor/v1/ledger_pb.js";

export { Code, ConnectError } from "@connectrpc/connect";
export * from "./gen/harbor/v1/chain_pb.js";
export * from "./gen/harbor/v1/ledger_pb.js";

/** One node's calls. `Pipeline` and `PutFirstState` stream their requests, which fetch cannot do. */
export type Service = Client<typeof LedgerService>;

/** Returns the API of the node at a URL. */
export function connect(url: string, fetch?: typeof globalThis.fetch): Service {
  return createClient(LedgerService, createConnectTransport({ baseUrl: url, useBinaryFormat: true, fetch }));
}

/** Returns the URL that is a number of slots from a node's, on the same host. A URL without a port has no such. */
export function shiftPort(url: string, slots: number): string | undefined {
  if (slots === 0) return url;
  const shifted = new URL(url);
  const port = Number(shifted.port) + slots;
  if (!shifted.port || port < 1 || port > 65_535) return undefined;
  shifted.port = String(port);
  return shifted.origin;
}
export { parseExact, stringifyExact } from "./json.js";
export { checkRequest, type Description, formOf } from "./schema.js";
export * from "./transfers.js";
