// Writes that choose between values, or that the client computes from a query. Each joins a row to at most one other, so PostgreSQL has no choice to make.

import type { Random } from "./random.js";

/** `condition` is one on `table`, with no table's name before its columns. */
export function computedWrite(random: Random, table: string, condition: string): string {
  const [id, n] = [random.below(16), random.below(6)];
  const chosen = `SELECT id FROM ${table} WHERE ${condition}`;
  const upsert = `INSERT INTO funds AS f (id, budget) VALUES (${id}, ${n}) ON CONFLICT (id) DO UPDATE SET budget =`;
  return random.pick([
    `${upsert} greatest(f.budget, excluded.budget)`,
    `${upsert} CASE WHEN f.region IS NULL THEN coalesce(f.budget, 0) + 1 ELSE 0 END WHERE f.budget <> excluded.budget`,
    `UPDATE gifts g SET amount = CASE WHEN g.amount > ${n} THEN 0 ELSE coalesce(g.amount, 0) + 2 END WHERE id >= ${id}`,
    `UPDATE gifts g SET amount = f.budget FROM funds f WHERE f.id = g.fund AND g.id < ${id} RETURNING g.id, f.region`,
    `UPDATE funds SET budget = (SELECT count(*) FROM gifts WHERE gifts.fund = funds.id) WHERE id IN (${chosen})`,
    `UPDATE gifts SET (donor, amount) = (SELECT upper(region), budget FROM funds WHERE funds.id = ${n}) WHERE id = ${id}`,
    `DELETE FROM gifts g USING funds f WHERE f.id = g.fund AND f.budget = ${n} RETURNING g.id`,
    `WITH c AS (${chosen} ORDER BY id LIMIT 1 FOR UPDATE) DELETE FROM ${table} WHERE id IN (SELECT id FROM c)`,
    `INSERT INTO funds (id, budget) SELECT id, ${n} FROM (${chosen}) c ORDER BY id ON CONFLICT (id) DO NOTHING RETURNING id`,
  ]);
}
