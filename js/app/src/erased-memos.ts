// Finds the entries of a fund or a donor whose memos were erased.
//
// No index summarises the marks, so the search starts from the network's list of erasures. If that is long, it reads
// the scope's own versions instead.

import { type Sql, sql } from "troth";
import type { Ask } from "./checked";
import { type Entry, entryColumns, inBatches } from "./ledger";
import { trusted } from "./trust";

// What is found changes only with another erasure, so a page that stays open searches once for each.
const searches = new Map<string, { erasures: bigint; found: Entry[] }>();

/** Each entry once, with the last erased first. It gives up if that takes reading more than `rowsMax` rows. */
export async function erasedMemos(ask: Ask, scope: Sql, erasures: bigint, rowsMax: number) {
  const key = JSON.stringify([trusted.phone.network, scope]);
  const known = searches.get(key);
  if (known?.erasures === erasures) return known.found;

  const erasedAmong = (where: Sql) =>
    ask.history<Entry>(
      (last) => sql`
      SELECT ${entryColumns()} FROM entries FOR SYSTEM_TIME ALL
      WHERE ${where} AND _since <= ${last} AND erased_at(memo) IS NOT NULL ORDER BY _since`,
    );
  let versions: Entry[];
  if (erasures <= rowsMax) {
    versions = await inBatches(await listedIds(ask), (ids) => erasedAmong(sql`${scope} AND id IN (${ids})`));
  } else {
    const [own] = await ask.history<{ count: bigint }>(
      () => sql`SELECT count(*) AS count FROM entries FOR SYSTEM_TIME ALL WHERE ${scope}`,
    );
    if (!own || own.count > rowsMax) return "too many";
    versions = await erasedAmong(scope);
  }
  const timeOf = ({ memo }: Entry) => (typeof memo === "string" ? 0 : +memo.erasedAt);
  const found = [...new Map(versions.map((entry) => [entry.id, entry])).values()].sort((a, b) => timeOf(b) - timeOf(a));
  searches.set(key, { erasures, found });
  return found;
}

async function listedIds(ask: Ask): Promise<bigint[]> {
  const rows = await ask<{ version: Uint8Array }>(
    (asOf) => sql`SELECT version FROM troth_erasures ${asOf} WHERE table_name = 'entries'`,
  );
  return rows.map(({ version }) => idIn(version));
}

/** `version` is an encoded row, which ends with the entry's id as a zigzag varint. See crates/model/src/data/row.rs. */
function idIn(version: Uint8Array): bigint {
  const start = version.subarray(0, -1).findLastIndex((byte) => byte < 128) + 1;
  const zigzag = version.subarray(start).reduceRight((high, byte) => (high << 7n) | BigInt(byte & 127), 0n);
  return (zigzag >> 1n) ^ -(zigzag & 1n);
}
