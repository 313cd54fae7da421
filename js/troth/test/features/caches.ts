// Queries through a cache, whose origin may be any server, also one that is down or has left.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { connect, memoryStorage, type Phone, sql } from "troth";
import { startCache, type TestCache } from "../../../testing/cache.js";
import { asRefusal, asText, type Client } from "./clients.js";
import type { Question, Scenario } from "./scenario.js";

/** The first phone of a run comes back for each of these questions, with whatever header it saw last. */
const RUNS = new WeakMap<Scenario, { cache: TestCache; returning: Phone }>();

function newPhone({ cluster }: Scenario, cache: TestCache): Promise<Phone> {
  const network = cache.listedIn(readFileSync(join(cluster.net, "network.json"), "utf8"), []);
  return connect(network, { storage: memoryStorage(), timeoutMs: 55_000 });
}

const throughCache = (phone: Phone): Client => ({
  run: ([text = ""]) =>
    phone.query(sql.raw(text), { cached: true }).then(({ rows }) => ({ answers: [asText(rows)] }), asRefusal),
});

export const cachedQuery: Question = {
  weight: 3,
  async ask(scenario) {
    const { cluster, comparison, random } = scenario;
    const cache = RUNS.get(scenario)?.cache ?? (await startCache(""));
    const returning = RUNS.get(scenario)?.returning ?? (await newPhone(scenario, cache));
    RUNS.set(scenario, { cache, returning });
    cache.origin = random.pick(cluster.servers).url;
    // A kept reply could rightly lack the latest writes.
    cache.kept.clear();
    if (random.below(2)) returning.resume();
    const { relation, text } = comparison.workload.queryOfOne();
    for (const phone of [await newPhone(scenario, cache), returning]) {
      await comparison.query(text(relation), "run", throughCache(phone));
    }
  },
};
