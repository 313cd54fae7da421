// Materialized views of `lines`, which the background traffic keeps changing. Once they are built, every later crash, state sync,
// backup and repair must arrive at their roots too.

import { sql } from "troth";
import { asText } from "./clients.js";
import type { Scenario } from "./scenario.js";
import { LINES, wordsOf } from "./traffic.js";

/** The first has one busy group, and the second has a group for each row, so that its job takes many steps. */
export const VIEWS_OF_LINES = `
  CREATE MATERIALIZED VIEW lines_by_n AS SELECT n, count(*) FROM lines GROUP BY n;
  CREATE MATERIALIZED VIEW lines_by_words AS SELECT words, sum(n) FROM lines WHERE words IS NOT NULL GROUP BY words`;

const GREATEST = "SELECT words, sum(n) FROM lines WHERE words IS NOT NULL GROUP BY words ORDER BY 2 DESC LIMIT 5";
const DISTINCT = "SELECT count(DISTINCT n), count(*) AS lines FROM lines";
/** Its second step needs the view, so the answer begins again. */
const LATER_STEP = `SELECT (SELECT max(n) FROM lines), sum FROM (${GREATEST}) greatest`;

/** The answers are the same before the views exist, while they are built and afterwards. */
export async function everyServerHasTheTotals(scenario: Scenario) {
  const { cluster, comparison, traffic } = scenario;
  if (!comparison.workload.hasNewestRules) return;
  await cluster.settle();
  for (const server of cluster.servers) {
    const phone = await scenario.phoneOf(server);
    const greatest = await phone.query(sql.raw(GREATEST));
    const changed = new Map((await traffic.changedAt(greatest.warrant.asOf)).map(([id, n]) => [Number(id), Number(n)]));
    const totals = Array.from({ length: LINES }, (_, id) => ({ words: wordsOf(id), n: changed.get(id) ?? 0 }));
    totals.sort((a, b) => b.n - a.n || (a.words < b.words ? -1 : 1));
    const expected = totals.slice(0, 5).map(({ words, n }) => [words, `${n}`]);
    comparison.compare(`the greatest lines of ${server}`, asText(greatest.rows), expected);

    const later = await phone.query(sql.raw(LATER_STEP));
    const most = (await traffic.changedAt(later.warrant.asOf)).map(([, n]) => Number(n)).sort((a, b) => b - a);
    const pairs = expected.map((_, place) => [`${most[0] ?? 0}`, `${most[place] ?? 0}`]);
    comparison.compare(`a later step of ${server}`, asText(later.rows), pairs);

    const distinct = await phone.query(sql.raw(DISTINCT));
    const values = new Set((await traffic.changedAt(distinct.warrant.asOf)).map(([, n]) => n));
    comparison.compare(`the distinct lines of ${server}`, asText(distinct.rows), [[`${values.size + 1}`, `${LINES}`]]);
  }
}

/** Fails unless the view has come to serve the query, so that the comparisons above test it. */
export async function assertViewIsUsed(scenario: Scenario) {
  await scenario.cluster.settle();
  const { rows } = await (await scenario.proposer()).query<{ index: string }>(sql.raw(`EXPLAIN ${GREATEST}`));
  scenario.comparison.compare("what proves the greatest lines", rows[0]?.index, "lines_by_words");
}
