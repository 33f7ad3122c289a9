// A client that verifies what nodes tell it. docs/typescript.md is the guide.

export { accounts, type Keychain, type Session } from "./application/accounts.js";
export type { Deposit } from "./application/deposit.js";
export * from "./application/operations.js";
export { ArgumentError, type Description, describedOperation, type Type } from "./application/schema.js";
export { type Transfer, type TransferStatus, transferAt, transferOf } from "./application/transfers.js";
export { formatAddress, parseAddress } from "./chain/address.js";
export { Writer } from "./chain/codec.js";
export type { Certificate, Domain, Header, SignedHeader } from "./chain/header.js";
export { addressOf, Key } from "./chain/key.js";
export { Passkey } from "./chain/passkey.js";
export type { Event } from "./chain/result.js";
export type { Validator } from "./chain/set.js";
export { type Signer, webCryptoSigner } from "./chain/signer.js";
export { cosign, sign, signWith } from "./chain/signing.js";
export {
  type Contents,
  type Draft,
  inspect,
  type Operation,
  parseTransaction,
  type Transaction,
} from "./chain/transaction.js";
export { Client } from "./client.js";
export * from "./errors.js";
export type { Application } from "./ledger/application.js";
export type { EventOptions, EventPage } from "./ledger/events.js";
export type { Ledger } from "./ledger/ledger.js";
export type { PlacedEvent } from "./ledger/placed.js";
export type { Preview } from "./ledger/preview.js";
export type { Checkpoint } from "./light/checkpoint.js";
export type { Receipt } from "./light/receipt.js";
export type { Standing } from "./light/standing.js";
export type { NodeOptions } from "./nodes/nodes.js";
export type { Cancellable } from "./nodes/waiting.js";
export type { Profile } from "./standing/profile.js";
