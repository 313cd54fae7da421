// Runs one seed's workload on a network and on PostgreSQL, and lists where they disagree.

import { join } from "node:path";
import { isDeepStrictEqual } from "node:util";
import type pg from "pg";
import { type Sql, sql } from "troth";
import { vi } from "vitest";
import { troth } from "../../../testing/troth.js";
import {
  asText,
  type Client,
  type Difference,
  FRONT_ENDS,
  keyOf,
  newHome,
  newPhone,
  type Subscriber,
} from "./clients.js";
import { type Result, type Rows, rowsOf, runOn } from "./postgres.js";
import type { Workload } from "./workload.js";

const QUORUM = 27;
const CLIENTS_MAX = 12;
const SUBSCRIBERS_MAX = 8;

interface Known {
  frontEnd: string;
  client: Client;
  /** How often the schema had changed when this client was last used. */
  changesSeen: number;
}

export class Comparison {
  readonly disagreements: string[] = [];
  /** Each step, for the report of a failure. */
  readonly log: string[] = [];
  readonly counts = { changes: 0, commits: 0, answers: 0, saved: 0, differences: 0, new: 0, idle: 0, current: 0 };
  readonly #clients: Known[] = [];
  readonly #saved: { query: string; file: string; rows: Rows }[] = [];
  readonly #watched: { query: string; subscriber: Subscriber; rows: Rows; expected: Difference[] }[] = [];
  /** Once the two hold different tables, later steps say nothing. */
  #hasDiverged = false;

  constructor(
    private readonly net: string,
    private readonly postgres: pg.Client,
    private readonly workload: Workload,
    private readonly frontEnds: string[],
  ) {}

  async run(steps: number) {
    try {
      for (let step = 0; step < steps && !this.#hasDiverged; step++) await this.#step();
      await this.#verifySaved();
      if (!this.#hasDiverged) await this.#readSubscriptions();
    } catch (error) {
      this.disagreements.push(`${this.log.at(-1)}: ${error}`);
    } finally {
      await Promise.all(this.#watched.map(({ subscriber }) => subscriber.close()));
      await Promise.all(this.#clients.map(({ client }) => client.close?.()));
    }
  }

  #step() {
    const { workload } = this;
    const kind = workload.below(20);
    if (kind < 3) return this.#changeSchema();
    if (kind < 4) return this.#writeAcrossChange();
    if (kind < 11) return this.#query();
    if (kind < 17) return this.#write([workload.write()]);
    const either = () => (workload.below(2) ? workload.write() : workload.query());
    return this.#write([either(), workload.write(), either()], async () => {});
  }

  /** A new client, one that has missed a change of the schema, or one that is current. */
  async #client(statements: string[]): Promise<Client> {
    const frontEnd = this.workload.pick(this.frontEnds);
    const isCurrent = ({ changesSeen }: Known) => changesSeen === this.counts.changes;
    const own = this.#clients.filter((known) => known.frontEnd === frontEnd);
    let known = this.workload.pick([undefined, own.find((each) => !isCurrent(each)), own.find(isCurrent)]);
    const age = known ? (isCurrent(known) ? "current" : "idle") : "new";
    this.counts[age]++;
    this.log.push(`${age} ${frontEnd}: ${statements.join("; ")}`);
    if (!known) {
      const client = await FRONT_ENDS[frontEnd]?.(this.net);
      if (!client) throw new Error(`there is no front end called ${frontEnd}`);
      known = { frontEnd, client, changesSeen: 0 };
      if (this.#clients.push(known) > CLIENTS_MAX) await this.#clients.shift()?.client.close?.();
    }
    known.changesSeen = this.counts.changes;
    return known.client;
  }

  async #query() {
    const use = this.workload.pick(["run", "run", "save", "watch"]);
    const query = use === "watch" ? this.workload.filter() : this.workload.query();
    const [client, expected] = [await this.#client([query]), await runOn(this.postgres, [query])];
    const rows = "answers" in expected && expected.answers[0];
    if (rows && use === "save" && client.save) {
      const file = `${this.net}-answer-${this.#saved.length}`;
      await client.save(query, file);
      this.#saved.push({ query, file, rows });
    } else if (rows && use === "watch" && client.watch && this.#watched.length < SUBSCRIBERS_MAX) {
      // A subscription keeps the columns that it began with.
      const columns = (await this.postgres.query(query)).fields.map(({ name }) => name).join(", ");
      const subscriber = await client.watch(query);
      this.#watched.push({ query: query.replace("*", columns), subscriber, rows, expected: [] });
    } else {
      this.#compareResults(await client.run([query]), expected);
      if (rows) this.counts.answers++;
    }
  }

  async #write(statements: string[], beforeCommit?: () => Promise<void>) {
    const result = await (await this.#client(statements)).run(statements, beforeCommit);
    this.#compareResults(result, await runOn(this.postgres, statements, beforeCommit));
    await this.#afterWrite(result);
  }

  /** The transaction may fail. If it commits, it must have done what it would do under the new schema. */
  async #writeAcrossChange() {
    const statements = [this.workload.write()];
    const result = await (await this.#client(statements)).run(statements, () => this.#changeSchema());
    this.log.push(`COMMIT of ${statements}`);
    if ("answers" in result) {
      this.#compare(`${this.log.at(-1)} succeeds`, true, "answers" in (await runOn(this.postgres, statements)));
    }
    await this.#afterWrite(result);
  }

  async #afterWrite(result: Result) {
    if ("answers" in result) this.counts.commits++;
    const phone = await newPhone(this.net);
    for (const table of this.workload.tables.keys()) {
      const query = `SELECT * FROM ${table} ORDER BY id`;
      const rows = asText((await phone.query(sql.raw(query))).rows);
      const isSame = this.#compare(`${table} after ${this.log.at(-1)}`, rows, await rowsOf(this.postgres, query));
      this.#hasDiverged ||= !isSame;
    }
    for (const watched of this.#watched) {
      const [before, after] = [watched.rows, await rowsOf(this.postgres, watched.query)];
      const [added, removed] = [without(after, before), without(before, after)];
      if (added.length + removed.length > 0) watched.expected.push({ added, removed });
      watched.rows = after;
    }
  }

  async #changeSchema() {
    const change = this.workload.change();
    const expected = await runOn(this.postgres, [change.postgres ?? change.troth]);
    this.log.push(`${change.troth}${"error" in expected ? `, which fails: ${expected.error}` : ""}`);
    const isSame = this.#compare(`${this.log.at(-1)}`, await enact(this.net, change.troth), "answers" in expected);
    this.#hasDiverged ||= !isSame;
    if ("error" in expected) return;
    change.note();
    this.counts.changes++;
  }

  async #verifySaved() {
    for (const { query, file, rows } of this.#saved) {
      const options = ["--network", join(this.net, "network.json"), "--format", "json", "--expect", query];
      const shown = asText(JSON.parse(await troth("verify", file, ...options)).rows);
      this.#compare(`the saved answer to ${query}`, sorted(shown), sorted(rows));
      this.counts.saved++;
    }
  }

  async #readSubscriptions() {
    const both = ({ added, removed }: Difference) => [sorted(added), sorted(removed)];
    for (const { query, subscriber, expected } of this.#watched) {
      this.log.push(`the subscription to ${query}`);
      for (const difference of expected) {
        const next = subscriber.next();
        const heard = await vi.waitFor(() => next, { timeout: 60_000 });
        if (!this.#compare(`a change to ${query}`, both(heard), both(difference))) break;
        this.counts.differences++;
      }
    }
  }

  /** The wording of errors differs, and no query here depends on the order of its rows. */
  #compareResults(result: Result, expected: Result) {
    if ("error" in result && "error" in expected) return;
    const plain = (each: Result) => ("error" in each ? each : each.answers.map(sorted));
    this.#compare(`${this.log.at(-1)}`, plain(result), plain(expected));
  }

  #compare(what: string, found: unknown, expected: unknown): boolean {
    if (isDeepStrictEqual(found, expected)) return true;
    this.disagreements.push(`${what}\n  Troth: ${JSON.stringify(found)}\n  PostgreSQL: ${JSON.stringify(expected)}`);
    return false;
  }
}

/** Passes a proposal, and runs its jobs. Returns whether the change has taken effect. */
async function enact(net: string, change: string): Promise<boolean> {
  const phone = await newPhone(net);
  const write = async (member: number, statement: Sql) => phone.write(await keyOf(net, member), statement);
  const proposed = await write(0, sql.raw(`PROPOSE 'A change' AS $$ ${change} $$`)).catch((error) => {
    if (error.kind !== "invalid") throw error;
  });
  if (proposed?.status !== "committed") return false;
  const id = proposed.proposal ?? "";
  await Promise.all(Array.from({ length: QUORUM }, (_, member) => write(member, sql`APPROVE ${id}`)));
  const jobs = async (status: string) =>
    (await phone.query(sql`SELECT status FROM troth_jobs WHERE status = ${status}`)).rows.length;
  const failedBefore = await jobs("failed");
  if ((await write(0, sql`ENACT ${id}`)).status !== "committed") return false;
  // The command exits with an error if a job fails.
  while ((await jobs("pending")) > 0) await troth("job", "run", ...newHome(net).writing).catch(() => {});
  return (await jobs("failed")) === failedBefore;
}

const sorted = (rows: Rows) => rows.map((row) => row.map((value) => value ?? "NULL").join(" ")).sort();
const without = (rows: Rows, others: Rows) =>
  rows.filter((row) => !others.some((each) => isDeepStrictEqual(each, row)));
