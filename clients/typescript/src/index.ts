export { Client, type ClientOptions } from "./client.js";
export { type ClientConfig, readClientConfig } from "./config.js";
export { getOutcomeKey, getRequestId, getTransactionId, isDiskFull, isOutcomeUnknown } from "./errors.js";
export type { Snapshot } from "./scans.js";
export type { Transaction } from "./transaction.js";
export * from "./generated/twinstore/v1/admin_pb.js";
export * from "./generated/twinstore/v1/record_pb.js";
export * from "./generated/twinstore/v1/restore_pb.js";
export * from "./generated/twinstore/v1/settings_pb.js";
