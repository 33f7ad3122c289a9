// A client that verifies what nodes tell it. docs/typescript.md is the guide.

export type { Application } from "./application.js";
export { formatAddress, parseAddress } from "./chain/address.js";
export { Writer } from "./chain/codec.js";
export type { Certificate, Domain, Header, SignedHeader } from "./chain/header.js";
export { Key } from "./chain/key.js";
export type { Event } from "./chain/result.js";
export type { Validator } from "./chain/set.js";
export { type Draft, type Operation, parseTransaction, sign, type Transaction } from "./chain/transaction.js";
export { Client, type Profile } from "./client.js";
export type { Deposit } from "./deposit.js";
export * from "./errors.js";
export type { EventOptions, EventPage } from "./events.js";
export type { Cancellable, Ledger } from "./ledger.js";
export type { Checkpoint } from "./light.js";
export type { NodeOptions } from "./nodes.js";
export * from "./operations.js";
export type { PlacedEvent } from "./placed.js";
export type { Receipt } from "./receipt.js";
export { ArgumentError, type Description, describedOperation, type Type } from "./schema.js";
export { type Transfer, type TransferStatus, transferAt, transferOf } from "./transfers.js";
