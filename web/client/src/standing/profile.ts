import type { Checkpoint } from "../light/checkpoint.js";
import type { Seen } from "../verify/history.js";

export const providerName = "provider";

/** What a client knows of a network: the JSON that `harbor` keeps as profile.json in its home. */
export interface Profile {
  network: string;
  checkpoint: Checkpoint;
  /** How old the checkpoint may be, such as "14d". "0s" is for ever, which suits only a devnet. */
  trust_for: string;
  /** API URLs of the provider's nodes. A consumer is at each one's port plus its slot. */
  providers: readonly string[];
  /** What the validators published at the last look. With it, `providers` follows those that move. */
  published?: readonly string[];
  /** Whether the checkpoint has shown signs of a move since that look. */
  look_due?: boolean;
  /** When a client last looked, or first ran, so that short runs add up to the time between looks. */
  looked_at?: string;
  /** The provider's height at the last look, by which Go's `Profile.Merge` tells the later of two. */
  looked_height?: number;
  /** By ledger name, URLs that replace that rule. */
  urls?: Record<string, readonly string[]>;
  /** By name, the ledgers that have been proven, and the highest height seen on each. */
  ledgers?: Record<string, Known>;
  /** By id, the ledgers whose names have passed to later ones. */
  former_ledgers?: Record<string, { name: string; slot: number }>;
  /** The hashes of receipts' blocks that took nodes to prove. With them those receipts verify offline. */
  proven_blocks?: readonly string[];
}

/** What a profile remembers of one ledger. */
export interface Known extends Seen {
  id: number;
  slot: number;
  /** The id of the first ledger of its line. */
  currency?: number;
  /** The name of its application. */
  application?: string;
}
