// Writes and erasures in a table of their own, since PostgreSQL has nothing like ERASE. A model keeps every version of its rows.

import { type Phone, sql } from "troth";
import { asText, keyOf } from "./clients.js";
import type { Question, Scenario } from "./scenario.js";

const IDS = 6;
const OWNER = 1;
const CREATE = `CREATE TABLE people (id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, name TEXT NOT NULL, note TEXT NOT NULL,
    paid BIGINT NOT NULL, OWNED BY (charity));
  CREATE INDEX people_by_name ON people (name); CREATE INDEX people_by_note ON people (note);
  ALTER TABLE people ALTER name SET ERASABLE`;

interface Version {
  id: number;
  name: string;
  note: string;
  /** It counts the table's versions, so it tells them apart. */
  paid: number;
}

/** A run has an entry once it has created the table. */
const models = new WeakMap<Scenario, Version[]>();

export const ERASING: Question = {
  weight: 5,
  isPossible: ({ comparison }) => comparison.workload.hasNewestRules,
  async ask(scenario) {
    if (!models.has(scenario)) {
      await scenario.pass(CREATE);
      models.set(scenario, []);
    }
    const { random } = scenario;
    const versions = models.get(scenario) ?? [];
    for (let left = 3; left > 0; left--) await write(scenario, versions);
    const [{ id }, column] = [random.pick(versions), random.pick(["name", "name", "note"] as const)];
    const erase = `ERASE ${column} FROM people WHERE id = ${id}`;
    // Owners can erase during only one minute in ten, and never the note.
    if (column === "note" || !(await commit(scenario, erase, "erasure_window_closed"))) await scenario.pass(erase);
    for (const version of versions) if (version.id === id) version[column] = "";
    await compare(scenario, "a client", await scenario.proposer());
  },
};

export async function everyServerHasTheErasures(scenario: Scenario) {
  for (const server of models.has(scenario) ? scenario.cluster.servers : []) {
    await compare(scenario, `${server}`, await scenario.phoneOf(server));
  }
}

async function write(scenario: Scenario, versions: Version[]) {
  const [id, paid] = [scenario.random.below(IDS), versions.length];
  const old = versions.findLast((version) => version.id === id);
  const next = { id, paid, name: `${scenario.random.below(99)} ${paid}`, note: old?.note ?? `note ${paid}` };
  const insert = `INSERT INTO people VALUES (${id}, ${OWNER}, '${next.name}', '${next.note}', ${paid})`;
  await commit(scenario, `${insert} ON CONFLICT (id) DO UPDATE SET name = excluded.name, paid = excluded.paid`);
  versions.push(next);
}

/** Returns false if the statement is rejected with the `tolerated` code. */
async function commit(scenario: Scenario, statement: string, tolerated?: string): Promise<boolean> {
  scenario.note(statement);
  const [phone, key] = [await scenario.proposer(), await keyOf(scenario.cluster.net, OWNER)];
  let outcome = await phone.write(key, sql.raw(statement));
  while (outcome.status === "unknown") outcome = await phone.submit(outcome.signed);
  if (outcome.status === "committed") return true;
  if ("code" in outcome && outcome.code === tolerated) return false;
  throw new Error(`${statement} has ended as ${outcome.status}${"reason" in outcome ? `: ${outcome.reason}` : ""}`);
}

/** Each index is asked for the values that it is ordered by. */
async function compare(scenario: Scenario, source: string, phone: Phone) {
  const versions = models.get(scenario) ?? [];
  for (const column of ["name", "note"] as const) {
    const query = `SELECT paid, id, ${column}, (erased_at(${column}) IS NULL)::text AS kept FROM people FOR SYSTEM_TIME ALL
      WHERE ${column} >= '' ORDER BY paid`;
    const { rows, warrant } = await phone.query(sql.raw(query));
    const expected = versions.map((it) => [`${it.paid}`, `${it.id}`, it[column], `${it[column] !== ""}`]);
    const found = [asText(rows), warrant.erasures > 0];
    scenario.comparison.compare(`the ${column}s of ${source}`, found, [
      expected,
      versions.some((it) => it[column] === ""),
    ]);
  }
}
