import { type Header, hashHeader } from "../src/chain/header.js";

const zero = "00".repeat(32);

/** Returns the header of an empty block, or of the first. */
export function headerAfter(parent: Header | undefined, leader: string): Header {
  const hashes = { network: zero, body: zero, results: zero, state: zero, signers: zero, next_signers: zero };
  const counts = { version: 1, ledger_id: 1, tx_count: 0, provider_height: 0, next_provider_height: 0 };
  const place = { height: (parent?.height ?? 0) + 1, parent: parent ? hashHeader(parent) : zero };
  const rest = { leader, time: "2027-01-01T00:00:00.000Z", matured_through: 0, log: { length: 0, hash: zero } };
  return { ...hashes, ...counts, ...place, ...rest };
}

/** Returns a cursor without its mark, which differs from network to network. */
export const placeOf = (cursor?: string) => cursor?.replace(/:[0-9a-f]{8}@/, "@");
