// A node's API as it is, with nothing verified. This entry point holds no cryptography, so it is small.

export { Code, ConnectError } from "@connectrpc/connect";
export { checkRequest, type Description, formOf } from "./application/schema.js";
export * from "./application/transfers.js";
export { parseExact, stringifyExact } from "./chain/json.js";
export * from "./gen/harbor/v1/chain_pb.js";
export * from "./gen/harbor/v1/ledger_pb.js";
export { addressedTo } from "./nodes/addressee.js";
export { connect, type Service, shiftPort } from "./nodes/service.js";
