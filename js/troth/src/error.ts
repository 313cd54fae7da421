import { type PackedRows, unpack } from "./rows.js";
import type { AnyRow, Column, Failure } from "./types.js";

/** The newest state that a server has of a chain that has stalled. */
export interface Stall<Rows = AnyRow[]> {
  height: bigint;
  ageMs: number;
  columns?: Column[];
  /** The verified answer as of that height, unless it would have taken more than one reply. */
  rows?: Rows;
}

export type ErrorKind =
  /** The fault is the caller's, such as bad SQL. */
  | "invalid"
  /** No acceptable reply came in time, or a part of the verifier could not be downloaded. Asking again may help. */
  | "timeout"
  /** It is proven that the network is overloaded. A query or a write can end so, and asking again later may help. */
  | "busy"
  /** Every server lied, refused for good, or speaks another version. */
  | "refused"
  /** A write of a transaction breaks the schema, as proven rows show. Nothing was sent. */
  | "rejected"
  /** The servers signed two histories. The phone accepts nothing more. */
  | "fork"
  /** The network has begun a new history. The phone follows once it is given a `network.json` that proves that. */
  | "restarted"
  /** It is proven that no member has the key that signed. */
  | "unknown-key"
  /** It is proven that the key's member has used up its storage quota. The message says when there will be room. */
  | "over-quota"
  /** What the phone has seen could not be read or stored, so no answer may be handed over. */
  | "storage"
  /** This browser cannot run the verifier or cannot sign, or the verifier's worker has failed. */
  | "unsupported";

/** Why there is no answer. */
export class TrothError extends Error {
  override readonly name = "TrothError";

  constructor(
    readonly kind: ErrorKind,
    message: string,
    /** What each server that was asked did last. */
    readonly failures: Failure[] = [],
    /** Of a fork: a file that `troth verify` checks. */
    readonly evidence?: string,
    /** Of a timeout that came at once, because the chain is proven to have stalled. */
    readonly stalled?: Stall,
    /** Of a write that is rejected: what its outcome would have had, such as `unique_violation`. */
    readonly code?: string,
    readonly constraint?: string,
  ) {
    super(message);
  }
}

/** The core throws an error's bare fields. */
export function fromCore(thrown: unknown): unknown {
  if (thrown instanceof Error || typeof thrown !== "object" || thrown === null || !("kind" in thrown)) return thrown;
  const { kind, message, failures, evidence, code, constraint } = thrown as TrothError;
  const { stalled } = thrown as { stalled?: Stall<PackedRows> };
  return new TrothError(kind, message, failures, evidence, stalled && unpackStall(stalled), code, constraint);
}

function unpackStall({ rows, ...stall }: Stall<PackedRows>): Stall {
  const names = stall.columns?.map((column) => column.name);
  return rows && names ? { ...stall, rows: unpack<AnyRow>(rows, names) } : stall;
}

/** The innermost cause is the one that says something, such as "connection refused". */
export function cause(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  // Chromium gives this error no message.
  if (error.name === "QuotaExceededError") return "the storage is full";
  return error.cause === undefined ? error.message || error.name : cause(error.cause);
}
