import { bech32m } from "@scure/base";

const prefix = "hb";

/** The bytes of an address. */
export const addressLength = 20;

/** Writes an address in Bech32m. The zero address is nobody, and its text is empty. */
export function formatAddress(bytes: Uint8Array): string {
  return bytes.some((byte) => byte !== 0) ? bech32m.encode(prefix, bech32m.toWords(bytes)) : "";
}

/** Reads an address and checks its checksum. */
export function parseAddress(text: string): Uint8Array {
  const decoded = bech32m.decodeUnsafe(text);
  const bytes = decoded && decoded.prefix === prefix ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  if (!bytes || bytes.length !== addressLength) {
    // Errors end up in logs, so this one holds back what may be a private key.
    const shown = /[0-9a-f]{48}/i.test(text) ? "(a text that looks like a key)" : `"${text.slice(0, 80)}"`;
    throw new RangeError(`${shown} is not an address; look for a mistyped character`);
  }
  return bytes;
}

/** Is parseAddress, but takes empty or missing text as nobody. */
export function parseParty(text: string | undefined): Uint8Array {
  return text ? parseAddress(text) : new Uint8Array(addressLength);
}
