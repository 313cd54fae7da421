// The limits that a charity has put on a staff key, and the words for them.

import { sql } from "troth";
import type { Ask } from "../checked";
import { trusted } from "../trust";
import { moment } from "../words";

/** A limit that is `null` does not apply. */
export interface KeyScope {
  /** Such as `INSERT ON entries, UPDATE`. */
  privileges: string | null;
  valid_until: Date | null;
  quota_percent: bigint | null;
}

/** It cannot be a question's first statement. A network under version 1 of the rules has no scopes. */
export async function keyScopeOf(ask: Ask, publicKey: string): Promise<KeyScope | undefined> {
  if (!(await trusted.phone.hasTable("troth_key_scopes"))) return undefined;
  const [scope] = await ask<KeyScope>(
    (asOf) =>
      sql`SELECT privileges, valid_until, quota_percent FROM troth_key_scopes ${asOf} WHERE key = ${`\\x${publicKey}`}`,
  );
  return scope;
}

/** The end of a `GRANT KEY` that allows what this app writes, and no more. */
export async function recordingScope(): Promise<string> {
  const [hasScopes, hasPayees] = await Promise.all(
    ["troth_key_scopes", "payees"].map((name) => trusted.phone.hasTable(name)),
  );
  return hasScopes ? ` FOR INSERT ON entries${hasPayees ? ", payees" : ""}` : "";
}

/** When the key expired, if it has by `now`. That must be the ledger's time, since a phone's clock may be wrong. */
export function expiredAt(scope: KeyScope | undefined, now: Date): Date | undefined {
  return scope?.valid_until && scope.valid_until <= now ? scope.valid_until : undefined;
}

/** The sentences that must follow any claim that a key writes. */
export function limitsInWords({ privileges, valid_until, quota_percent }: KeyScope): string {
  const mayRecord = privileges?.split(", ").some((one) => one === "INSERT" || one === "INSERT ON entries") ?? true;
  const limits = [
    !mayRecord && "But the key is not allowed to record entries.",
    valid_until && `The key expires on ${moment(valid_until)}.`,
    quota_percent !== null && `It may use up to ${quota_percent}% of the charity's storage.`,
  ];
  return limits.filter(Boolean).join(" ");
}
