// What clients and backup jobs do during events. The statements themselves come from workload.ts.

import { alterTables } from "./alterations.js";
import { cachedQuery } from "./caches.js";
import { command } from "./clients.js";
import { ERASING } from "./erasure.js";
import { writeToOrders } from "./orders.js";
import type { Question } from "./scenario.js";

export const QUESTIONS: Question[] = [
  // A query, a saved answer, a subscription, a write, a transaction or a change of the schema, through any front end.
  { weight: 8, ask: ({ comparison }) => comparison.step() },
  { weight: 3, ask: ({ comparison }) => comparison.queryThePast() },
  cachedQuery,
  // Many of the writes in those steps fail or change nothing, so these keep the rows moving.
  { weight: 2, ask: ({ comparison }) => comparison.write([comparison.workload.certainWrite()]) },
  { weight: 4, isPossible: ({ comparison }) => comparison.workload.hasNewestRules, ask: writeToOrders },
  {
    weight: 4,
    isPossible: ({ comparison }) => comparison.workload.hasNewestRules,
    ask: ({ comparison }) => alterTables(comparison),
  },
  ERASING,
  { weight: 4, isPossible: (scenario) => !scenario.isPlaying("backup"), ask: ({ backup }) => backup.update() },
  {
    // The last release's clients keep working until the vote for new rules, and their saved answers for good.
    weight: 2,
    isPossible: ({ release, comparison }) => release !== undefined && !comparison.workload.hasNewestRules,
    async ask({ comparison, cluster, release }) {
      const own = await command(cluster.net, release);
      const { relation, text } = comparison.workload.queryOfOne();
      await comparison.write([comparison.workload.insert()], { own });
      await comparison.query(text(relation), "save", own);
    },
  },
];
