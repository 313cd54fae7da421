// The part of a client that runs beside the WebAssembly core, and so in a worker if there is one.
// Everything that its methods take and give can be posted between threads, except for `cancelled`, which comes last.

import type { Core, Draft, Reading, Watch } from "../core/core.js";
import { Host } from "./host.js";
import { type Key, signWith } from "./key.js";
import type { PackedRows } from "./rows.js";
import { sleep } from "./sleep.js";
import type { Sql } from "./sql.js";
import { inTime, type Storage } from "./storage.js";
import type { Instance } from "./trap.js";
import type { Column, Failure, LastKnown, Outcome, Progress, Warrant } from "./types.js";

export interface Settings {
  file: object;
  servers: string[];
  /** Whether the addresses of validators that have joined or moved may be used too. */
  learnsAddresses: boolean;
  timeoutMs?: number;
  maxAgeMs?: number;
  maxAnswerAgeMs?: number;
  maxProofBytes?: number;
  strict: boolean;
}

/** A transaction, which the engine begins with its first statement. */
interface DraftId {
  handle: number;
  key: Key;
  /** Whether it only writes, so that its statements need not be checked or return rows. */
  forEffect: boolean;
}

export interface Statement extends ReturnType<typeof Sql.spell> {
  /** The handle of the transaction that it is part of. */
  draft?: DraftId;
  /** The id of the transaction in which it has committed, if it is a write whose rows are wanted. */
  committedIn?: string;
  keepProof: boolean;
  cached?: boolean;
  /** When it is answered from the last known state. */
  lastKnown?: "always" | "in a halt";
}

/** A whole answer from the last known state. */
export type LastKnownStep = Omit<LastKnown, "rows"> & { rows: PackedRows };

/** How long a current answer has to itself, and how often the signs of a halt are looked at after that. */
const HEAD_START_MS = 500;
const LOOK_EVERY_MS = 50;

/** What one reply has added to an answer, which may be no rows. */
export interface Step {
  columns: Column[];
  rows: PackedRows;
  failures: Failure[];
  progress: Progress;
  /** Only the last step has one. */
  warrant?: Warrant;
  /** Those that have become part of the answer, if they are kept. */
  replies: Uint8Array[];
  /** The version of the planner that made the scans which the replies answer. */
  planner: number;
  /** The budget that they were asked under. */
  maxProofBytes: number;
  /** The limit on the age in the warrant, if one applies. */
  maxAgeMs?: number;
  /** Proves the date of the state that the answer shows, if the answer's own header is later. */
  date?: Uint8Array;
}

/** What one poll of a subscription gave, and the height up to which all its changes have now been given. */
export interface Polled {
  change?: { height: bigint; added: PackedRows; removed: PackedRows; erased: boolean };
  height: bigint;
}

export type Engine = Pick<LocalEngine, keyof LocalEngine>;

/** The caller numbers its queries and transactions with handles, so that starting one takes no extra message. */
export class LocalEngine {
  #core!: Core;
  #host!: Host;
  #isStrict = false;
  readonly #instance: Instance;
  readonly #storage: Storage;
  readonly #fetch: typeof fetch;
  readonly #queries = new Map<number, { reading: Reading; columns: Column[]; keepProof: boolean; draft?: DraftId }>();
  readonly #drafts = new Map<number, Draft>();
  readonly #watches = new Map<number, Watch>();

  constructor(instance: Instance, storage: Storage, fetch = globalThis.fetch) {
    this.#instance = instance;
    this.#storage = storage;
    this.#fetch = fetch;
  }

  /** It must be called first. Gives the network's id. */
  open(settings: Settings): Promise<string> {
    return this.openOn(Host, settings);
  }

  protected async openOn(Platform: typeof Host, settings: Settings): Promise<string> {
    const { file, servers, timeoutMs, maxAgeMs, maxAnswerAgeMs, maxProofBytes, strict, learnsAddresses } = settings;
    const { Core, trapListeners } = this.#instance;
    this.#isStrict = strict;
    this.#host = new Platform(servers, this.#storage, this.#fetch, trapListeners);
    this.#core = new Core(
      file,
      this.#host,
      servers.length,
      timeoutMs,
      maxAgeMs,
      strict,
      maxAnswerAgeMs,
      maxProofBytes,
      learnsAddresses,
    );
    this.#host.network = this.#core.network;
    await this.#core.recall(await inTime(this.#host.experience(), timeoutMs));
    return this.#host.network;
  }

  /** Gives a query's first step, or nothing for a transaction's write. */
  async start(handle: number, statement: Statement, cancelled: Promise<void>): Promise<Step | undefined> {
    const { text, parameters, draft, committedIn, keepProof, cached } = statement;
    if (draft !== undefined || committedIn !== undefined) await this.#loadRest(cancelled);
    const reading = await (draft !== undefined
      ? this.#draft(draft).run(text, parameters, cancelled)
      : committedIn !== undefined
        ? this.#core.returned(committedIn, text, parameters, cancelled)
        : this.#core.read(text, parameters, cancelled, cached));
    if (!reading) return undefined;
    const columns = reading.columns();
    this.#queries.set(handle, { reading, columns, keepProof, draft });
    checkDistinct(columns);
    return this.next(handle, cancelled);
  }

  /** The same for a query that takes the last known state. It decides as `or_last_known` does in the core's Rust. */
  async startOrLastKnown(handle: number, statement: Statement, cancelled: Promise<void>) {
    const began = performance.now();
    if (statement.lastKnown === "always") return this.#lastKnown(statement, began, Promise.resolve(), cancelled);
    let [drop, isOver, hasFailed] = [() => {}, false, false];
    const dropped = Promise.race([cancelled, new Promise<void>((resolve) => (drop = resolve))]);
    const signs = this.#core.signsOfHalt();
    const current = this.start(handle, statement, dropped);
    const over = current.catch((error) => (hasFailed = isTimeout(error))).then(() => (isOver = true));
    const seemsHalted = () => this.#core.signsOfHalt() !== signs && !this.#isStrict;
    for (let ms = HEAD_START_MS; !isOver && (ms === HEAD_START_MS || !seemsHalted()); ms = LOOK_EVERY_MS) {
      const pause = sleep(ms);
      await Promise.race([over, pause.next()]).finally(pause.cancel);
    }
    if (isOver && !(hasFailed && seemsHalted())) return current;
    const old = this.#lastKnown(statement, began, over, dropped);
    const unlessTimeout = (error: unknown) => isTimeout(error) || Promise.reject(error);
    try {
      const first = await Promise.race([current.catch(unlessTimeout), old.catch(unlessTimeout)]);
      // Once one has timed out, the other decides. If both have, the error of the current query names the servers' faults.
      const graver = () => old.catch(unlessTimeout).then(() => current);
      return first === true ? await Promise.any([current, old]).catch(graver) : first;
    } finally {
      drop();
      await over;
    }
  }

  async #lastKnown({ text, parameters }: Statement, began: number, over: Promise<unknown>, cancelled: Promise<void>) {
    await this.#loadRest(cancelled);
    const waited = performance.now() - began;
    const step: LastKnownStep = await this.#core.lastKnown(text, parameters, waited, over, cancelled);
    checkDistinct(step.columns);
    return step;
  }

  /** After the last step the handle is closed. */
  async next(handle: number, cancelled: Promise<void>): Promise<Step> {
    const query = this.#queries.get(handle);
    if (!query) throw new Error("this answer has ended");
    const { draft } = query;
    if (draft) await this.#draft(draft).reserve(query.reading, signerOf(draft), cancelled);
    const { rest } = this.#instance;
    const stalledMs = rest.stalledMs;
    const step: Step = await query.reading.next(query.keepProof, cancelled);
    // The core may have waited for its rest after it last read the clock.
    if (step.warrant) step.warrant.ageMs += Math.ceil(rest.stalledMs - stalledMs);
    // The first reply may have shown that a table has gained a column.
    if (step.columns) checkDistinct(step.columns);
    step.columns = query.columns = step.columns ?? query.columns;
    if (step.warrant) await this.close(handle);
    return step;
  }

  async watch(
    handle: number,
    { text, parameters }: ReturnType<typeof Sql.spell>,
    after: bigint | undefined,
    history: string | undefined,
    cancelled: Promise<void>,
  ): Promise<{ columns: Column[]; height: bigint; history: string }> {
    if (after !== undefined && (typeof after !== "bigint" || BigInt.asUintN(63, after) !== after)) {
      throw { kind: "invalid", message: "`after` must be a height, as a bigint" };
    }
    if (history !== undefined && typeof history !== "string") {
      throw { kind: "invalid", message: "`history` must be the name of a history, as a string" };
    }
    await this.#loadRest(cancelled);
    const watch = await this.#core.watch(text, parameters, after, history, cancelled);
    const columns = watch.columns();
    checkDistinct(columns);
    this.#watches.set(handle, watch);
    return { columns, height: watch.height(), history: watch.history() };
  }

  async poll(handle: number, cancelled: Promise<void>): Promise<Polled> {
    const watch = this.#watches.get(handle);
    if (!watch) throw new Error("this subscription has ended");
    return { change: await watch.next(cancelled), height: watch.height() };
  }

  /** The write's timeout begins now. */
  async sign(draft: DraftId, cancelled: Promise<void>): Promise<Uint8Array> {
    await this.#loadRest(cancelled);
    return this.#draft(draft).sign(signerOf(draft), this.#host.steady(), cancelled);
  }

  /** `elapsedMs` of its timeout have passed. `retryAfterMs` is there only if the transaction is worth trying anew. */
  async send(
    signed: Uint8Array,
    wasOutstanding: boolean,
    elapsedMs: number,
    cancelled: Promise<void>,
  ): Promise<{ outcome: Outcome; retryAfterMs?: number }> {
    const beganMs = this.#host.steady() - elapsedMs;
    await this.#loadRest(cancelled);
    return this.#core.send(signed, wasOutstanding, beganMs, cancelled);
  }

  async settle(id: string, cancelled: Promise<void>): Promise<{ outcome: Outcome }> {
    await this.#loadRest(cancelled);
    return this.#core.settle(id, cancelled);
  }

  /** Frees a query, a transaction or a subscription, on which no call may be under way. */
  async close(handle: number) {
    this.#queries.get(handle)?.reading.free();
    this.#queries.delete(handle);
    this.#drafts.get(handle)?.free();
    this.#drafts.delete(handle);
    this.#watches.get(handle)?.free();
    this.#watches.delete(handle);
  }

  async identify(signed: Uint8Array): Promise<string> {
    await this.#instance.rest.load();
    return this.#core.identify(signed);
  }

  async catalogue(): Promise<Uint8Array> {
    return this.#core.catalogue();
  }

  async hasTable(name: string): Promise<boolean> {
    return this.#core.hasTable(name);
  }

  async prefer(server: number) {
    this.#core.prefer(server);
  }

  async suggest(server: number) {
    this.#core.suggest(server);
  }

  async vouch(ms: number) {
    this.#core.vouch(ms);
  }

  async hint(unresponsive: number[] | undefined, slowMs: number, untilMs: number, overload: Uint8Array) {
    this.#core.hint(unresponsive && new Uint8Array(Uint16Array.from(unresponsive).buffer), slowMs, untilMs, overload);
  }

  async resume() {
    this.#core.resume();
  }

  /** The core would load its rest itself, but it would hold up every other request meanwhile, and trap if that failed. */
  #loadRest(cancelled: Promise<void>): Promise<void> {
    const giveUp = () => Promise.reject({ kind: "invalid", message: "cancelled" });
    return Promise.race([this.#instance.rest.load(), cancelled.then(giveUp)]);
  }

  #draft({ handle, key, forEffect }: DraftId): Draft {
    const draft = this.#drafts.get(handle) ?? this.#core.begin(key.publicKey, forEffect);
    this.#drafts.set(handle, draft);
    return draft;
  }
}

const isTimeout = (error: unknown) => (error as { kind?: string } | undefined)?.kind === "timeout";

function signerOf({ key }: DraftId) {
  return (message: Uint8Array<ArrayBuffer>) => signWith(key, message);
}

function checkDistinct(columns: Column[]): void {
  const names = columns.map((column) => column.name);
  const twice = names.find((name, n) => names.indexOf(name) < n);
  // Like the core's errors it is bare fields, because the class of an error does not survive being posted.
  if (twice) throw { kind: "invalid", message: `two columns are called ${twice}; give one another name with AS` };
}
