// Runs one seed's workload on a network and on PostgreSQL, and lists where they disagree.
//
// A client may rightly be given an answer that is a few seconds old. So each step first waits until every running server has
// all confirmed writes, and only one step runs at a time. PostgreSQL then holds the one right answer.

import { join } from "node:path";
import { isDeepStrictEqual } from "node:util";
import type pg from "pg";
import { type Phone, sql } from "troth";
import { vi } from "vitest";
import { troth } from "../../../testing/troth.js";
import {
  asText,
  type Client,
  type Difference,
  FRONT_ENDS,
  newPhone,
  parseExactly,
  type Subscriber,
} from "./clients.js";
import type { Cluster } from "./cluster.js";
import { changeSchema } from "./governance.js";
import { type Result, type Rows, rowsOf, runOn } from "./postgres.js";
import { VIEWS, type Workload } from "./workload.js";

const CLIENTS_MAX = 12;
const SUBSCRIBERS_MAX = 8;

interface Known {
  frontEnd: string;
  client: Client;
  /** How often the schema or the epoch had changed when this client was last used. */
  changesSeen: number;
  isBusy?: boolean;
}

/** The rows of each table and view at one height, as JSON. */
interface Snapshot {
  height: number;
  relations: Map<string, string>;
}

export class Comparison {
  readonly disagreements: string[] = [];
  /** Each step, for the report of a failure. */
  readonly log: string[] = [];
  readonly counts = { changes: 0, commits: 0, answers: 0, saved: 0, differences: 0, new: 0, idle: 0, current: 0 };
  readonly #clients: Known[] = [];
  readonly #saved: { query: string; file: string; rows: Rows }[] = [];
  readonly #watched: { query: string; subscriber: Subscriber; rows: Rows; expected: Difference[] }[] = [];
  readonly #snapshots: Snapshot[] = [];
  /** Once the two hold different tables, later steps say nothing. */
  #hasDiverged = false;

  constructor(
    private readonly cluster: Cluster,
    readonly postgres: pg.Client,
    readonly workload: Workload,
    private readonly frontEnds: string[],
  ) {}

  get net() {
    return this.cluster.net;
  }

  /** Runs `body`, which takes the steps, and then checks the saved answers and the subscriptions. */
  async run(body: () => Promise<void>) {
    try {
      await this.#afterWrite();
      await body();
      await this.#verifySaved();
      if (!this.#hasDiverged) await this.#readSubscriptions();
    } catch (error) {
      this.disagreements.push(`${this.log.at(-1)}: ${error}`);
    } finally {
      await Promise.all(this.#watched.map(({ subscriber }) => subscriber.close()));
      await Promise.all(this.#clients.map(({ client }) => client.close?.()));
    }
  }

  async step() {
    if (this.#hasDiverged) return;
    const { workload } = this;
    const kind = workload.below(20);
    if (kind < 3) return this.changeSchema();
    if (kind < 4) return this.writeAcross(workload.write(), () => this.changeSchema());
    if (kind < 11) return this.#query();
    if (kind < 17) return this.write([workload.write()]);
    const either = () => (workload.below(2) ? workload.write() : workload.query());
    return this.write([either(), workload.write(), either()], { beforeCommit: async () => {} });
  }

  /** A new client, one that has missed a change of the schema, or one that is current. */
  async #client(statements: string[]): Promise<Known> {
    await this.cluster.settle();
    const frontEnd = this.workload.pick(this.frontEnds);
    const isCurrent = ({ changesSeen }: Known) => changesSeen === this.counts.changes;
    const own = this.#clients.filter((known) => known.frontEnd === frontEnd && !known.isBusy);
    let known = this.workload.pick([undefined, own.find((each) => !isCurrent(each)), own.find(isCurrent)]);
    const age = known ? (isCurrent(known) ? "current" : "idle") : "new";
    this.counts[age]++;
    this.log.push(`${age} ${frontEnd}: ${statements.join("; ")}`);
    if (!known) {
      const client = await FRONT_ENDS[frontEnd]?.(this.net);
      if (!client) throw new Error(`there is no front end called ${frontEnd}`);
      known = { frontEnd, client, changesSeen: 0 };
      if (this.#clients.push(known) > CLIENTS_MAX) {
        const oldest = this.#clients.findIndex(({ isBusy }) => !isBusy);
        await this.#clients.splice(oldest, 1)[0]?.client.close?.();
      }
    }
    known.changesSeen = this.counts.changes;
    return known;
  }

  /** Returns `own` once it can be compared, and otherwise draws a client. */
  async #clientOr(own: Client | undefined, statements: string[]): Promise<Client> {
    if (!own) return (await this.#client(statements)).client;
    this.log.push(`its own client: ${statements.join("; ")}`);
    await this.cluster.settle();
    return own;
  }

  async #query() {
    const use = this.workload.pick(["run", "run", "save", "watch"] as const);
    await this.query(use === "watch" ? this.workload.filter() : this.workload.query(), use);
  }

  /** A client that cannot save or watch the query just runs it. */
  async query(query: string, use: "run" | "save" | "watch", own?: Client) {
    const [client, expected] = [await this.#clientOr(own, [query]), await runOn(this.postgres, [query])];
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

  /** Asks about an earlier height, when the table may have lacked some of its columns, labels and indexes. */
  async queryThePast() {
    const { height, relations } = this.workload.pick(this.#snapshots);
    const { relation, text } = this.workload.queryOfOne();
    const query = text(`${relation} FOR SYSTEM_TIME AS OF HEIGHT ${height}`);
    const past = `jsonb_populate_recordset(NULL::${relation}, $$${relations.get(relation) ?? "[]"}$$)`;
    const { client } = await this.#client([query]);
    this.#compareResults(await client.run([query]), await runOn(this.postgres, [text(past)]));
  }

  async write(statements: string[], { own, beforeCommit }: { own?: Client; beforeCommit?: () => Promise<void> } = {}) {
    const client = await this.#clientOr(own, statements);
    let result = await client.run(statements, beforeCommit);
    // A client that has missed an alteration of the table is told to begin again, and knows the schema from then on.
    if ("error" in result && result.error.includes("has been altered"))
      result = await client.run(statements, beforeCommit);
    this.#compareResults(result, await runOn(this.postgres, statements, beforeCommit));
    await this.#afterWrite(result);
  }

  /** The transaction may fail. If it commits, it must have done what it would do after `interruption`. */
  async writeAcross(statement: string, interruption: () => Promise<void>) {
    const statements = [statement];
    const known = await this.#client(statements);
    known.isBusy = true;
    const result = await known.client.run(statements, interruption);
    known.isBusy = false;
    this.log.push(`COMMIT of ${statements}`);
    if ("answers" in result) {
      this.compare(`${this.log.at(-1)} succeeds`, true, "answers" in (await runOn(this.postgres, statements)));
    }
    await this.#afterWrite(result);
  }

  async compareTables(phone: Phone) {
    for (const table of this.workload.tables.keys()) {
      const query = `SELECT * FROM ${table} ORDER BY id`;
      const rows = asText((await phone.query(sql.raw(query))).rows);
      const isSame = this.compare(`${table} after ${this.log.at(-1)}`, rows, await rowsOf(this.postgres, query));
      this.#hasDiverged ||= !isSame;
    }
  }

  async #afterWrite(result?: Result) {
    if (result && "answers" in result) this.counts.commits++;
    const snapshot: Snapshot = { height: await this.cluster.settle(), relations: new Map() };
    await this.compareTables(await newPhone(this.net));
    for (const relation of [...this.workload.tables.keys(), ...VIEWS]) {
      const [row] = await rowsOf(this.postgres, `SELECT coalesce(jsonb_agg(r), '[]') FROM ${relation} r`);
      snapshot.relations.set(relation, `${row}`);
    }
    this.#snapshots.push(snapshot);
    for (const watched of this.#watched) {
      const [before, after] = [watched.rows, await rowsOf(this.postgres, watched.query)];
      const [added, removed] = [without(after, before), without(before, after)];
      if (added.length + removed.length > 0) watched.expected.push({ added, removed });
      watched.rows = after;
    }
  }

  /** `proposer` must know today's schema. Without one, a new client proposes the change. */
  async changeSchema(proposer?: Phone, change = this.workload.change()) {
    if (!proposer) await this.cluster.settle();
    const expected = await runOn(this.postgres, [change.postgres ?? change.troth]);
    this.log.push(`${change.troth}${"error" in expected ? `, which fails: ${expected.error}` : ""}`);
    const hasChanged = await changeSchema(this.net, proposer ?? (await newPhone(this.net)), change.troth);
    const isSame = this.compare(`${this.log.at(-1)}`, hasChanged, "answers" in expected);
    this.#hasDiverged ||= !isSame;
    if ("error" in expected) return;
    change.note();
    this.counts.changes++;
  }

  async #verifySaved() {
    for (const { query, file, rows } of this.#saved) {
      const options = ["--network", join(this.net, "network.json"), "--format", "json", "--expect", query];
      const shown = asText(parseExactly(await troth("verify", file, ...options)).rows);
      this.compare(`the saved answer to ${query}`, sorted(shown), sorted(rows));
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
        if (!this.compare(`a change to ${query}`, both(heard), both(difference))) break;
        this.counts.differences++;
      }
    }
  }

  /** The wording of errors differs, and no query here depends on the order of its rows. */
  #compareResults(result: Result, expected: Result) {
    if ("error" in result && "error" in expected) return;
    const plain = (each: Result) => ("error" in each ? each : each.answers.map(sorted));
    this.compare(`${this.log.at(-1)}`, plain(result), plain(expected));
  }

  compare(what: string, found: unknown, expected: unknown): boolean {
    if (isDeepStrictEqual(found, expected)) return true;
    this.disagreements.push(`${what}\n  Troth: ${JSON.stringify(found)}\n  Expected: ${JSON.stringify(expected)}`);
    return false;
  }
}

const sorted = (rows: Rows) => rows.map((row) => row.map((value) => value ?? "NULL").join(" ")).sort();
const without = (rows: Rows, others: Rows) =>
  rows.filter((row) => !others.some((each) => isDeepStrictEqual(each, row)));
