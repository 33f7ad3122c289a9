import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import { type Client, createClient } from "@connectrpc/connect";
import { LedgerService } from "../gen/harbor/v1/ledger_pb.js";
import { transportTo } from "./transport.js";

/** One node's calls. `Pipeline` and `PutFirstState` stream their requests, which fetch cannot do. */
export type Service = Client<typeof LedgerService>;

/** The library's decoder drops a leading U+FEFF, which changes a string's hash. It has only this setting, for all its users. */
function keepByteOrderMarks(): void {
  const encoding = getTextEncoding();
  if (encoding.decodeUtf8(Uint8Array.of(0xef, 0xbb, 0xbf)) !== "") return;
  const lax = new TextDecoder("utf-8", { ignoreBOM: true });
  const exact = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });
  configureTextEncoding({ ...encoding, decodeUtf8: (bytes, strict) => (strict ? exact : lax).decode(bytes) });
}

/** Returns the API of the node at a URL. */
export function connect(url: string, fetch?: typeof globalThis.fetch): Service {
  keepByteOrderMarks();
  return createClient(LedgerService, transportTo(url, fetch));
}

/** Returns the URL that is a number of slots from a node's, on the same host. A URL without a port has no such. */
export function shiftPort(url: string, slots: number): string | undefined {
  if (slots === 0) return url;
  let shifted: URL;
  try {
    shifted = new URL(url);
  } catch {
    return undefined; // Any validator can publish a host such as 10.0.0.256, and the other nodes must still be asked.
  }
  // URL drops a port that is the scheme's default.
  const written = shifted.port || /^\w+:\/\/[^/]*:(\d+)(?:\/|$)/.exec(url)?.[1];
  const port = Number(written) + slots;
  if (!written || port < 1 || port > 65_535) return undefined;
  shifted.port = String(port);
  const login = shifted.username || shifted.password ? `${shifted.username}:${shifted.password}@` : "";
  return `${shifted.protocol}//${login}${shifted.host}${shifted.pathname.replace(/\/$/, "")}`;
}
