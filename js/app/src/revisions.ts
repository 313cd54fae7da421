// Finds the entries that were changed, deleted or back-dated. journal/2027-01-08-statements-show-their-past.md has the design.
//
// No summary compares an entry's date with the time of its write. But summaries do give each month's last write, and if
// that was on time, so were all the others. So the proof grows with the number of months, and not with that of entries.

import { type Sql, sql } from "troth";
import { VERSION } from "./aliases";
import { arrivals } from "./arrivals";
import type { Ask } from "./checked";
import { type Cutoff, cutoffsOf, isBackDated } from "./cutoffs";
import { erasedMemos } from "./erased-memos";
import { erasureCount } from "./erasure";
import { type Entry, entryColumns, inBatches } from "./ledger";
import { trusted } from "./trust";

export interface Writer {
  charity: bigint;
  staff: string | null;
  at: Date;
}

export type Mark = "Changed" | "Deleted" | "Erased" | "Back-dated" | "Reversed";

export interface Revision {
  mark: Mark;
  /** The version of the transaction that made it, or 0 for an erasure. */
  version: bigint;
  /** For a change or a deletion, the entry as it was before. */
  entry: Entry;
  after?: Entry;
  /** Whether the change brought the entry here from another fund or donor. */
  isArrival?: boolean;
  writer?: Writer;
}

export interface Revisions {
  /** Changes and deletions, erased memos, and then back-dated entries, which are common and would bury them. All are newest first. */
  newest: Revision[];
  hasMore: boolean;
  /** Whether any entry was ever changed or deleted, also beyond `newest`. */
  hasRewrites: boolean;
  /** Whether the search for entries that were moved here was finished. */
  hasAllArrivals: boolean;
  /** Whether any memo was erased. It is missing if that search was not finished. */
  hasErasures?: boolean;
  cutoffs: Cutoff[];
}

type Versioned = Entry & { version: bigint };

/** `rowsMax` limits the searches for entries that were moved here, and for erased memos. */
export async function revisions(ask: Ask, scope: Sql, limit: number, rowsMax: number): Promise<Revisions> {
  const [{ found, hasAllArrivals }, { cutoffs, late }, erased] = await Promise.all([
    rewrites(ask, scope, limit + 1, rowsMax),
    backDated(ask, scope, limit + 1),
    erasures(ask, scope, rowsMax),
  ]);
  // A change to an old entry is also a late write. Late writes are shown only once every change is known.
  const changes = new Set(found.map(({ version, entry }) => `${version} ${entry.id}`));
  const all = [
    ...found,
    ...(erased ?? []),
    ...late.filter(({ version, entry }) => !changes.has(`${version} ${entry.id}`)),
  ];
  const shown = all.slice(0, limit);
  const writerOf = await writers(ask, shown.filter(hasReceipt));
  const newest = shown.map((revision) => ({ ...revision, writer: writerOf(revision.version) }));
  return {
    newest,
    hasMore: all.length > limit,
    hasRewrites: found.length > 0,
    hasAllArrivals,
    hasErasures: erased && erased.length > 0,
    cutoffs,
  };
}

/** The newest `limit` changes and deletions in `scope`, and those that moved an entry into it. They are newest first. */
export async function rewrites(ask: Ask, scope: Sql, limit: number, rowsMax: number) {
  const [ended, arrived] = await Promise.all([rewritten(ask, scope, limit), arrivals(ask, scope, rowsMax)]);
  const moves = arrived.found.map(
    ({ version, before, after }): Revision => ({
      mark: before.id === after.id ? "Changed" : "Deleted",
      version,
      entry: before,
      after,
      isArrival: true,
    }),
  );
  const found = [...ended, ...moves].sort((a, b) => Number(b.version - a.version));
  return { found, hasAllArrivals: arrived.isComplete };
}

/** The marks of a statement's rows, by id. They do not depend on how many revisions are listed. */
export async function marks(ask: Ask, rows: Versioned[], { cutoffs }: Revisions): Promise<Map<bigint, Mark>> {
  const changed = await inBatches(
    rows.filter(hasReceipt).map(({ id }) => id),
    (ids) =>
      ask.history<{ id: bigint; charity: bigint }>(
        (last) =>
          sql`SELECT id, charity FROM entries FOR SYSTEM_TIME ALL WHERE id IN (${ids}) AND _until <= ${last} GROUP BY id, charity`,
      ),
  );
  const marks = new Map<bigint, Mark>();
  // Another charity's deleted entry may have had the same id.
  const changedKeys = new Set(changed.map(({ id, charity }) => `${charity} ${id}`));
  for (const row of rows) {
    if (changedKeys.has(`${row.charity} ${row.id}`)) marks.set(row.id, "Changed");
    else if (isBackDated(row, cutoffs)) marks.set(row.id, "Back-dated");
  }
  return marks;
}

async function rewritten(ask: Ask, scope: Sql, limit: number): Promise<Revision[]> {
  const ended = await ask.history<Versioned>(
    (last) => sql`
    SELECT ${entryColumns()}, _until AS ${VERSION} FROM entries FOR SYSTEM_TIME ALL
    WHERE ${scope} AND _until <= ${last} ORDER BY _until DESC, id LIMIT ${limit}`,
  );
  const successors = await inBatches(
    ended.map(({ id }) => id),
    (ids, batch) => {
      const versions = new Set(ended.filter(({ id }) => batch.includes(id)).map(({ version }) => version));
      return ask.history<Versioned>(
        () => sql`
        SELECT ${entryColumns()}, _since AS ${VERSION} FROM entries FOR SYSTEM_TIME ALL
        WHERE id IN (${ids}) AND _since IN (${sql.list([...versions])})`,
      );
    },
  );
  const byVersion = new Map(successors.map((row) => [`${row.version} ${row.id}`, row]));
  return ended.map((entry) => {
    const after = byVersion.get(`${entry.version} ${entry.id}`);
    return { mark: after ? "Changed" : "Deleted", version: entry.version, entry, after };
  });
}

async function erasures(ask: Ask, scope: Sql, rowsMax: number): Promise<Revision[] | undefined> {
  // The schema is current only after the question's first answer.
  await ask.lastVersion();
  const count = await erasureCount(ask);
  const found = count ? await erasedMemos(ask, scope, count, rowsMax) : [];
  return found === "too many" ? undefined : found.map((entry) => ({ mark: "Erased", version: 0n, entry }));
}

/** It reads old versions too, or a later change of the memo would hide that an entry was back-dated. */
async function backDated(ask: Ask, scope: Sql, limit: number) {
  // The bound on `at` leaves out future months that no Date can hold, which would be taken for past ones.
  const months = await ask.history<{ month: Date; version: bigint }>(
    (last) => sql`
    SELECT month(at) AS month, max(_since) AS version FROM entries FOR SYSTEM_TIME ALL
    WHERE ${scope} AND _since <= ${last} AND at < '9998-01-01' GROUP BY month(at)`,
  );
  const writerOf = await writers(ask, months.filter(hasReceipt));
  const lastWrites = months.flatMap((month) => {
    const written = writerOf(month.version)?.at;
    return written ? [{ ...month, written }] : [];
  });
  const cutoffs = await cutoffsOf(lastWrites, (ms) => firstBlockFrom(ask, ms));
  if (!cutoffs.length) return { cutoffs, late: [] };

  const isLate = cutoffs
    .map(({ before, version }) => sql`at < ${before} AND _since >= ${version}`)
    .reduce((all, term) => sql`${all} OR ${term}`);
  const rows = await ask.history<Versioned>(
    (last) => sql`
    SELECT ${entryColumns()}, _since AS ${VERSION} FROM entries FOR SYSTEM_TIME ALL
    WHERE ${scope} AND _since <= ${last} AND (${isLate}) ORDER BY _since DESC, id LIMIT ${limit}`,
  );
  return { cutoffs, late: rows.map((entry): Revision => ({ mark: "Back-dated", version: entry.version, entry })) };
}

// Receipts and headers never change, so a page that stays open proves each of them once.
const knownWriters = new Map<string, Writer>();
const knownBlocks = new Map<string, { height: bigint; ms: bigint } | undefined>();
const keyOf = (value: bigint | number) => `${trusted.phone.network} ${value}`;

export async function writers(ask: Ask, writes: { version: bigint }[]) {
  const unknown = writes.map(({ version }) => version).filter((version) => !knownWriters.has(keyOf(version)));
  const rows = await inBatches(unknown, (versions) =>
    ask.history<Writer & { version: bigint }>(
      () => sql`
      SELECT r._since AS version, r.member AS charity, k.staff, r.at FROM troth_receipts r
      LEFT JOIN troth_keys FOR SYSTEM_TIME ALL k ON k.key = r.key WHERE r._since IN (${versions})`,
    ),
  );
  for (const row of rows) knownWriters.set(keyOf(row.version), row);
  return (version: bigint) => knownWriters.get(keyOf(version));
}

async function firstBlockFrom(ask: Ask, ms: number) {
  if (!knownBlocks.get(keyOf(ms))) {
    const [block] = await ask<{ height: bigint; ms: bigint }>(
      (asOf) =>
        sql`SELECT height, time_ms AS ms FROM troth_headers ${asOf} WHERE time_ms >= ${ms} AND height > 0 ORDER BY height LIMIT 1`,
    );
    knownBlocks.set(keyOf(ms), block);
  }
  return knownBlocks.get(keyOf(ms));
}

/** Rows of the first state have none. */
const hasReceipt = ({ version }: { version: bigint }) => version > 0n;
