// One seed of the test in which features meet. It plays every event once, in a random order and under traffic.
//
// An event calls `interlude` wherever it is half done: a server is down or recovering, a job is pending, an answer has more
// pages, or a transaction is open. An interlude asks some questions and may play another event, so features meet in pairs
// and triples that no event names. The invariants are checked after each outermost event.
//
// The seed fixes all choices, but not the timing of the processes.

import { type Phone, sql } from "troth";
import { Backup } from "./backup.js";
import { command, fromPackage, newPhone } from "./clients.js";
import type { Cluster, Server } from "./cluster.js";
import type { Comparison } from "./comparison.js";
import { pass } from "./governance.js";
import { Random } from "./random.js";
import { Traffic } from "./traffic.js";

const DEPTH_MAX = 3;
/** The last reads labels as text, so its subscribers must plan again when a label is added. */
const WATCHED = ["SELECT * FROM funds", "SELECT * FROM gifts", "SELECT id, kind::text, amount FROM gifts"];

export interface Event {
  name: string;
  /** Whether it may stop a server. Four validators bear one fault, so it never begins during another's outage. */
  isFault?: boolean;
  /** If it is false for the rest of the run, the event is left out. */
  isPossible?(scenario: Scenario): boolean;
  play(scenario: Scenario): Promise<void>;
}

export interface Question {
  weight: number;
  isPossible?(scenario: Scenario): boolean;
  ask(scenario: Scenario): Promise<void>;
}

export type Invariant = (scenario: Scenario) => Promise<void>;

export interface Repertoire {
  events: Event[];
  questions: Question[];
  afterEachEvent: Invariant[];
  atTheEnd: Invariant[];
}

export class Scenario {
  readonly random: Random;
  readonly traffic = new Traffic();
  readonly backup: Backup;
  /** The events that have ended. */
  readonly played: string[] = [];
  readonly #deck: Event[];
  readonly #playing: Event[] = [];
  readonly #began = Date.now();
  #isInOutage = false;
  #proposer?: Phone;

  constructor(
    private readonly seed: number,
    readonly cluster: Cluster,
    readonly comparison: Comparison,
    private readonly repertoire: Repertoire,
    /** The last release's program, if the test was given it. */
    readonly release?: string,
  ) {
    this.random = new Random(`${seed} events`);
    this.backup = new Backup(cluster, comparison, this.traffic);
    this.#deck = [...repertoire.events];
  }

  async play() {
    await this.comparison.run(async () => {
      this.traffic.start(this.cluster.net, this.seed);
      try {
        await this.#begin();
        while (await this.#playNext()) await this.#check(this.repertoire.afterEachEvent);
      } finally {
        await this.traffic.stop();
      }
      await this.#check(this.repertoire.atTheEnd);
    });
  }

  /** Lets other things happen. Questions wait for servers that are recovering, so the event comes before them. */
  async interlude() {
    if (this.#playing.length < DEPTH_MAX && this.random.below(2) === 0) await this.#playNext();
    for (let left = this.random.below(4); left > 0; left--) {
      const possible = this.repertoire.questions.filter((question) => question.isPossible?.(this) ?? true);
      await this.random.pick(possible.flatMap((question) => Array(question.weight).fill(question))).ask(this);
      this.#stopIfFailed();
      // Another client may have changed the schema.
      await this.cluster.settle();
      await this.proposer();
    }
  }

  /** No other fault begins until `body` has ended and every server is ready again. */
  async outage(body: () => Promise<void>) {
    this.#isInOutage = true;
    await body();
    await this.cluster.settle();
    this.#isInOutage = false;
  }

  /** Stops a server, lets `harm` change its machine, and starts it again. `recover` runs before the outage ends. */
  async restart(server: Server, harm: () => unknown = () => {}, recover: () => unknown = () => {}) {
    await this.cluster.settle();
    await this.outage(async () => {
      const signal = this.random.pick(["SIGKILL", "SIGKILL", "SIGTERM"] as const);
      this.note(`${server} gets ${signal}`);
      await server.stop(signal);
      await harm();
      await this.interlude();
      this.note(`${server} starts`);
      server.start();
      await this.interlude();
      await recover();
    });
  }

  /** A client that has seen the newest schema. Unlike a new one, it can be used while a server is catching up. */
  async proposer(): Promise<Phone> {
    this.#proposer ??= await newPhone(this.cluster.net);
    await this.#proposer.query(sql`SELECT count(*) FROM troth_jobs`);
    return this.#proposer;
  }

  /** Passes a proposal that must succeed, and that PostgreSQL need not hear of. */
  async pass(changes: string) {
    this.note(changes);
    const failure = await pass(this.cluster.net, await this.proposer(), changes);
    if (failure) throw new Error(failure);
    this.comparison.counts.changes++;
  }

  /** A new client that asks only this server. */
  phoneOf(server: Server): Promise<Phone> {
    return newPhone(this.cluster.net, { servers: [server.url] });
  }

  isPlaying(name: string): boolean {
    return this.#playing.some((event) => event.name === name);
  }

  /** Adds a line to the report of a failure. */
  note(text: string) {
    const seconds = ((Date.now() - this.#began) / 1000).toFixed(1);
    this.comparison.log.push(`[${seconds} s, ${this.#playing.map(({ name }) => name).join(" > ")}] ${text}`);
  }

  /** Leaves rows, and subscriptions and a saved answer of each kind of client, which then live through every event. */
  async #begin() {
    const { comparison, cluster } = this;
    for (const own of [await command(cluster.net), await fromPackage(cluster.net)]) {
      for (const query of WATCHED) await comparison.query(query, "watch", own);
      await comparison.write([comparison.workload.insert()]);
      await comparison.write([comparison.workload.certainWrite()]);
      await comparison.query("SELECT * FROM whole", "save", own);
    }
  }

  /** Returns whether any event was possible. */
  async #playNext(): Promise<boolean> {
    const isPossible = (event: Event) =>
      !(event.isFault && this.#isInOutage) && !this.isPlaying(event.name) && (event.isPossible?.(this) ?? true);
    const possible = this.#deck.filter(isPossible);
    if (possible.length === 0) return false;
    const event = this.random.pick(possible);
    this.#deck.splice(this.#deck.indexOf(event), 1);
    this.#playing.push(event);
    this.note("begins");
    await event.play(this);
    this.note("ends");
    this.#playing.pop();
    this.played.push(event.name);
    this.#stopIfFailed();
    return true;
  }

  async #check(invariants: Invariant[]) {
    for (const invariant of invariants) {
      this.note(invariant.name);
      await invariant(this);
    }
    this.#stopIfFailed();
  }

  #stopIfFailed() {
    if (this.comparison.disagreements.length > 0) throw new Error("the run stops here");
  }
}
