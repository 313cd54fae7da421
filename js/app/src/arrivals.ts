// Finds the entries that a change moved into a fund, or under a donor, from elsewhere.
//
// Nothing in a row says that it has an earlier version. So the search starts from whichever set is smaller: the rows
// that were written in the scope, or the versions that its charities ended elsewhere. Closed books have none of those.

import { type Sql, sql } from "troth";
import { VERSION } from "./aliases";
import type { Ask } from "./checked";
import { type Entry, entryColumns, inBatches } from "./ledger";
import { trusted } from "./trust";

const FIRST_ROWS = 8;
const GROWTH = 8;

export interface Arrival {
  /** The version of the transaction that made it. */
  version: bigint;
  /** It has another id if the transaction deleted it, and recorded `after`. */
  before: Entry;
  after: Entry;
}

/** A version of the entry `id` began or ended then. */
interface Write {
  id: bigint;
  version: bigint;
}

interface Search {
  /** `found` has every arrival up to this version. */
  upTo: bigint;
  found: Arrival[];
  /** A limit that both sets have exceeded. They only grow, so it is not tried again. */
  exceeded?: number;
}

// History never changes, so a page that stays open searches each part of it once.
const searches = new Map<string, Search>();

/** Some may be missing if both sets have over `rowsMax` rows, and `isComplete` then says so. */
export async function arrivals(ask: Ask, scope: Sql, rowsMax: number) {
  const [key, last] = [JSON.stringify([trusted.phone.network, scope]), await ask.lastVersion()];
  let search = searches.get(key) ?? { upTo: 0n, found: [] };
  if (search.upTo < last && search.exceeded !== rowsMax) {
    const { upTo } = search;
    const writes = await candidates(ask, scope, upTo, rowsMax);
    const both = writes && (await Promise.all([arrivalsAmong(ask, scope, writes), replacements(ask, scope, writes)]));
    const found = both?.flat().filter(({ version }) => version > upTo);
    search = found ? { upTo: last, found: [...search.found, ...found] } : { ...search, exceeded: rowsMax };
    searches.set(key, search);
  }
  return { found: search.found.filter(({ version }) => version <= last), isComplete: search.upTo >= last };
}

async function candidates(ask: Ask, scope: Sql, after: bigint, rowsMax: number): Promise<Write[] | undefined> {
  async function idsIfFew(where: Sql, version: Sql, limit: number) {
    const rows = await ask.history<Write>(
      (last) => sql`
      SELECT id, ${version} AS version FROM entries FOR SYSTEM_TIME ALL
      WHERE ${where} AND ${version} <= ${last} ORDER BY ${version} DESC LIMIT ${limit + 1}`,
    );
    return rows.length > limit ? undefined : rows;
  }
  const isNoneEnded = !!(await idsIfFew(sql`NOT (${scope})`, sql`_until`, 0));
  if (isNoneEnded) return [];
  let elsewhere: Sql | undefined;
  for (let limit = FIRST_ROWS; ; limit = Math.min(limit * GROWTH, rowsMax)) {
    const written = await idsIfFew(sql`${scope} AND _since > ${after}`, sql`_since`, limit);
    if (written) return written;
    elsewhere ??= sql`charity IN (${sql.list(await charitiesIn(ask, scope))}) AND NOT (${scope})`;
    const ended = await idsIfFew(elsewhere, sql`_until`, limit);
    if (ended || limit >= rowsMax) return ended;
  }
}

async function charitiesIn(ask: Ask, scope: Sql): Promise<bigint[]> {
  const rows = await ask.history<{ charity: bigint }>(
    (last) =>
      sql`SELECT charity FROM entries FOR SYSTEM_TIME ALL WHERE ${scope} AND _since <= ${last} GROUP BY charity`,
  );
  return rows.map(({ charity }) => charity);
}

/** An entry that its charity deleted, and later inserted again in the scope, has arrived too. */
async function arrivalsAmong(ask: Ask, scope: Sql, writes: Write[]): Promise<Arrival[]> {
  const ids = writes.map(({ id }) => id);
  const versions = (among: bigint[], where: Sql) =>
    inBatches(among, (list) =>
      ask.history<Entry & { version: bigint }>(
        (last) => sql`
        SELECT ${entryColumns()}, _since AS ${VERSION} FROM entries FOR SYSTEM_TIME ALL WHERE id IN (${list}) AND _since <= ${last} AND ${where}`,
      ),
    );
  const outside = await versions(ids, sql`_until <= ${await ask.lastVersion()} AND NOT (${scope})`);
  const travelled = outside.map(({ id }) => id);
  const inside = await versions(travelled, scope);
  const newestFirst = [...outside, ...inside].sort((a, b) => Number(b.version - a.version));
  return inside.flatMap((after) => {
    const { id, charity, version } = after;
    const before = newestFirst.find((row) => row.id === id && row.charity === charity && row.version < version);
    return before && outside.includes(before) ? [{ version, before, after }] : [];
  });
}

/** The history of an entry whose id was changed is that of a transaction that deleted one entry and recorded another. */
export async function replacements(ask: Ask, scope: Sql, writes: Pick<Write, "version">[]): Promise<Arrival[]> {
  const deleted = await unmatched(ask, sql`NOT (${scope})`, writes, sql`_until`, sql`_since`);
  const recorded = await unmatched(ask, scope, deleted, sql`_since`, sql`_until`);
  return deleted.flatMap((before) => {
    const { version, at, amount } = before;
    const own = recorded.filter((row) => row.version === version);
    const sameDate = own.filter((row) => +row.at === +at);
    const after = sameDate.find((row) => row.amount === amount) ?? sameDate[0] ?? own[0];
    return after ? [{ version, before, after }] : [];
  });
}

/** The versions whose `end` is at one of these writes, where no version of the same entry has its `otherEnd`. */
async function unmatched(ask: Ask, where: Sql, writes: Pick<Write, "version">[], end: Sql, otherEnd: Sql) {
  const select = (end: Sql, where: Sql) =>
    ask.history<Entry & Write>(
      () => sql`SELECT ${entryColumns()}, ${end} AS ${VERSION} FROM entries FOR SYSTEM_TIME ALL WHERE ${where}`,
    );
  const versions = writes.map(({ version }) => version).filter((version) => version > 0n);
  const rows = await inBatches(versions, (list) => select(end, sql`${where} AND ${end} IN (${list})`));
  const others = await inBatches(
    rows.map(({ id }) => id),
    (ids) => select(otherEnd, sql`id IN (${ids})`),
  );
  const matched = new Set(others.map(({ id, version }) => `${id} ${version}`));
  return rows.filter(({ id, version }) => !matched.has(`${id} ${version}`));
}
