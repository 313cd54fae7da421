// Finds the entries that a change moved into a fund, or under a donor, from elsewhere.
//
// Nothing in a row says that it has an earlier version. So the search starts from whichever set is smaller: the rows
// that were written in the scope, or the versions that its charities ended elsewhere. Closed books have none of those.

import { type Sql, sql } from "troth";
import type { Ask } from "./checked";
import { type Entry, inBatches } from "./ledger";
import { trusted } from "./trust";

const FIRST_ROWS = 8;
const GROWTH = 8;

export interface Arrival {
  /** The version of the transaction that made it. */
  version: bigint;
  before: Entry;
  after: Entry;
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
    const ids = await candidates(ask, scope, upTo, rowsMax);
    const found = ids && (await arrivalsAmong(ask, scope, ids)).filter(({ version }) => version > upTo);
    search = found ? { upTo: last, found: [...search.found, ...found] } : { ...search, exceeded: rowsMax };
    searches.set(key, search);
  }
  return { found: search.found.filter(({ version }) => version <= last), isComplete: search.upTo >= last };
}

async function candidates(ask: Ask, scope: Sql, after: bigint, rowsMax: number): Promise<bigint[] | undefined> {
  async function idsIfFew(where: Sql, version: Sql, limit: number) {
    const rows = await ask.history<{ id: bigint }>(
      (last) => sql`
      SELECT id FROM entries FOR SYSTEM_TIME ALL
      WHERE ${where} AND ${version} <= ${last} ORDER BY ${version} DESC LIMIT ${limit + 1}`,
    );
    return rows.length > limit ? undefined : rows.map(({ id }) => id);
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
async function arrivalsAmong(ask: Ask, scope: Sql, ids: bigint[]): Promise<Arrival[]> {
  const versions = (among: bigint[], where: Sql) =>
    inBatches(among, (list) =>
      ask.history<Entry & { version: bigint }>(
        (last) => sql`
        SELECT *, _since AS version FROM entries FOR SYSTEM_TIME ALL WHERE id IN (${list}) AND _since <= ${last} AND ${where}`,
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
