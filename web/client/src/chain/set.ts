import { formatAddress, parseParty } from "./address.js";
import { Writer } from "./codec.js";
import { hashOf } from "./hash.js";

const maxValidators = 256;

/** One member of a validator set. */
export interface Validator {
  name: string;
  power: number;
  key: string;
  operator: string;
  address: string;
}

/** The validators of some height, in order of name. */
export class ValidatorSet {
  readonly members: readonly Validator[];
  readonly power: number;
  /** What headers call the set. */
  readonly hash: string;

  /** Takes members in any order, and keeps only what the hash covers, in its one spelling. */
  constructor(members: readonly (Omit<Validator, "power"> & { power: number | bigint })[]) {
    this.members = members
      .map(({ name, power, key, operator, address }) => ({
        name,
        power: Number(power),
        key,
        operator: formatAddress(parseParty(operator)),
        address,
      }))
      .sort((a, b) => (a.name < b.name ? -1 : 1));
    this.power = this.members.reduce((sum, member) => sum + member.power, 0);
    const count = members.length;
    const isDistinct = (field: "name" | "key") => new Set(members.map((member) => member[field])).size === count;
    if (count === 0 || count > maxValidators || !isDistinct("name") || !isDistinct("key")) {
      throw new RangeError(`a validator set has 1 to ${maxValidators} members with different names and keys`);
    }
    if (!Number.isSafeInteger(this.power)) throw new RangeError("a validator set's power is below 2^53");
    this.hash = hashOf("set", this.encode());
  }

  /** Returns the set's bytes. */
  encode(): Uint8Array {
    const out = new Writer();
    out.list(this.members, (v) =>
      out.string(v.name).uint(v.power).hash(v.key).raw(parseParty(v.operator)).string(v.address),
    );
    return out.finish();
  }

  /** Adds up the power of the members that have one of some keys. */
  powerOf(keys: ReadonlySet<string>): number {
    return this.members.reduce((sum, { key, power }) => sum + (keys.has(key) ? power : 0), 0);
  }

  /** Reports whether power is more than two thirds of the total. */
  isQuorum(power: number): boolean {
    return 3n * BigInt(power) > 2n * BigInt(this.power);
  }

  /** Reports whether power is more than a third of the total, and so not all faulty. */
  isOverThird(power: number): boolean {
    return 3n * BigInt(power) > BigInt(this.power);
  }
}
