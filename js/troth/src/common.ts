export { type ErrorKind, type Stall, TrothError } from "./error.js";
export { generateKey, importKey, type Key, provePossession } from "./key.js";
export type { Options, Phone } from "./phone.js";
export { PreciseDate } from "./precise-date.js";
export type { PageOptions, QueryOptions } from "./reading.js";
export { type Parameter, Sql, sql } from "./sql.js";
export { type Change, memoryStorage, type Storage } from "./storage.js";
export type { Transaction } from "./transaction.js";
export type * from "./types.js";
