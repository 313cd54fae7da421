import { cause } from "./error.js";
import { sleep } from "./sleep.js";
import { type Change, inTime, read, type Storage } from "./storage.js";
import type { Instance } from "./trap.js";

/** The core joins a reply whose time reading comes last. */
const ACCEPTED = "application/x-troth-split, */*";

/** Something under way. Each promise that it gives must settle once it is cancelled. */
interface Task {
  next(): Promise<unknown>;
  cancel(): void;
}

/** The clocks, connections and home that the core runs on. It decides nothing. Its promises reject with text. */
export class Host {
  readonly #started = performance.now();
  /** Servers are known by their places in a list, so what is kept about them begins with that list. */
  readonly #heading: Uint8Array;
  /** The network's id, which begins every name that is stored, so that one storage serves many. */
  network = "";

  readonly storage: Storage;
  /** The latest experience, until its write begins. Requests that overlap share one write. */
  #unwrittenExperience: Uint8Array | undefined;
  /** Settles once the latest experience is written, or its write has hung. */
  #experienceKept: Promise<void> = Promise.resolve();

  constructor(
    readonly servers: readonly string[],
    storage: Storage,
    readonly fetch: typeof globalThis.fetch,
    readonly trapListeners: Instance["trapListeners"],
  ) {
    // It may only reject. What is thrown would pass through the core, and leave it broken.
    this.storage = { update: async (...given) => storage.update(...given), names: async () => storage.names() };
    this.#heading = new TextEncoder().encode(`${servers.join(" ")}\n`);
  }

  wall(): number {
    return Date.now();
  }

  steady(): number {
    return performance.now() - this.#started;
  }

  random(bytes: Uint8Array<ArrayBuffer>) {
    crypto.getRandomValues(bytes);
  }

  sleep(ms: number): Task {
    return endingOnTrap(this, sleep(ms));
  }

  /** Gives the reply's status, its promised length or 0, the height of the last move or 0, any attestation that was asked for, each piece of its body, and then `undefined`. */
  call(server: number, learnt: string | undefined, target: string, body: Uint8Array<ArrayBuffer>): Task {
    // An address from the chain is never less private than the one whose place it takes.
    const given = this.servers[server];
    const base = learnt && (learnt.startsWith("https:") || !given?.startsWith("https:")) ? learnt : given;
    const [{ fetch }, url, ending] = [this, base + target, new AbortController()];
    async function* exchange() {
      // With no header of its own but `Accept`, a request needs no preflight, and so stays at one round trip.
      const response = await fetch(url, {
        ...(body.length > 0 ? { method: "POST", body, headers: { accept: ACCEPTED } } : { method: "GET" }),
        signal: ending.signal,
        credentials: "omit",
        referrerPolicy: "no-referrer",
        // A liar must not be able to send the phone to any address that it likes.
        redirect: "error",
      });
      yield response.status;
      yield Number(response.headers.get("content-length"));
      yield Number(response.headers.get("troth-moved"));
      if (target.includes("?attest=")) yield response.headers.get("troth-attestation");
      const reader = response.body?.getReader();
      for (let piece = await reader?.read(); piece && !piece.done; piece = await reader?.read()) yield piece.value;
      isOver = true;
    }
    const parts = exchange();
    let isOver = false;
    const next = () => parts.next().then((part) => part.value, asText);
    return endingOnTrap(this, { next, cancel: () => isOver || ending.abort() });
  }

  /** Once it is cancelled, `change` no longer exists. */
  update(change: Change): Task {
    let isCancelled = false;
    const update = () =>
      this.storage.update(`${this.network}.seen`, (stored) => (isCancelled ? undefined : change(stored)));
    return {
      // The record of whom the phone is asking must be written before a reply has the chance to hang it.
      next: () => this.#experienceKept.then(update).catch(asText),
      cancel() {
        isCancelled = true;
      },
    };
  }

  keepExperience(experience: Uint8Array) {
    const kept = new Uint8Array(this.#heading.length + experience.length);
    kept.set(this.#heading);
    kept.set(experience, this.#heading.length);
    const keep = () => {
      const latest = this.#unwrittenExperience;
      this.#unwrittenExperience = undefined;
      return latest && inTime(this.storage.update(`${this.network}.servers`, () => latest, { advice: true }));
    };
    this.#unwrittenExperience = kept;
    this.#experienceKept = this.#experienceKept.then(keep).catch(() => {});
  }

  async experience(): Promise<Uint8Array> {
    const [heading, kept] = [this.#heading, await read(this.storage, `${this.network}.servers`).catch(() => {})];
    return kept && heading.every((byte, n) => kept[n] === byte) ? kept.subarray(heading.length) : new Uint8Array();
  }
}

/** A core that has trapped cancels nothing, and its timers and connections would keep Node from exiting. */
function endingOnTrap({ trapListeners }: Host, { next, cancel }: Task): Task {
  trapListeners.add(cancel);
  return {
    next,
    cancel() {
      trapListeners.delete(cancel);
      cancel();
    },
  };
}

function asText(error: unknown): never {
  throw cause(error);
}
