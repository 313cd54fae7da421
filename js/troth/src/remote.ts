// The page's end of the worker. One worker serves all of a page's clients.

import type { Engine } from "./engine.js";
import { TrothError } from "./error.js";
import { type Reply, stopwatch, type ToWorker } from "./messages.js";
import { warrantIn } from "./warrant.js";

export class Remote {
  readonly #worker: Worker;
  readonly #waiting = new Map<number, (reply: Reply) => void>();
  readonly #collected = new FinalizationRegistry<number>((drop) => this.#post({ drop }));
  #lastId = 0;
  /** Set once the worker has failed. A core that has trapped cannot be relied on, so the worker is ended. */
  failure: TrothError | undefined;

  private constructor(worker: Worker) {
    this.#worker = worker;
    worker.onmessage = ({ data }: MessageEvent<Reply>) => this.#waiting.get(data.call)?.(data);
    worker.onerror = (event) => {
      event.preventDefault();
      worker.terminate();
      const failure = new TrothError("unsupported", `the verifier failed, so connect again: ${event.message}`);
      this.failure = failure;
      for (const [call, settle] of this.#waiting) settle({ call, thrown: failure, took: stopwatch()() });
    };
  }

  /** Gives nothing if this page cannot run a worker, as when its Content Security Policy forbids that. */
  static async start(
    module: Promise<WebAssembly.Module>,
    restUrl: string,
    signal: AbortSignal,
  ): Promise<Remote | undefined> {
    let worker: Worker | undefined;
    try {
      // Bundlers recognise exactly this expression.
      const started = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
      worker = started;
      await new Promise((resolve, reject) => {
        started.onmessage = resolve;
        started.onerror = signal.onabort = reject;
        module.then((module) => started.postMessage({ module, restUrl } satisfies ToWorker)).catch(reject);
      });
      return new Remote(started);
    } catch {
      worker?.terminate();
      return undefined;
    }
  }

  newEngine(): Engine {
    const id = ++this.#lastId;
    const get = (_: unknown, method: keyof Engine | "then") => {
      // With a `then`, the engine would pass for a promise.
      return method === "then" ? undefined : (...args: unknown[]) => this.#call(id, method, args);
    };
    const engine = new Proxy({}, { get }) as Engine;
    this.#collected.register(engine, id);
    return engine;
  }

  async #call(engine: number, method: keyof Engine, args: unknown[]): Promise<unknown> {
    if (this.failure) throw this.failure;
    const call = ++this.#lastId;
    const elapsed = stopwatch();
    const cancelled = args.at(-1) instanceof Promise ? (args.pop() as Promise<void>) : undefined;
    this.#post({ call, engine, method, args });
    cancelled?.then(() => this.#waiting.has(call) && this.#post({ cancel: call }));
    const reply = await new Promise<Reply>((settle) => this.#waiting.set(call, settle));
    this.#waiting.delete(call);
    if ("thrown" in reply) throw reply.thrown;

    // An answer goes on ageing while a busy or frozen page has yet to take it from the worker.
    const warrant = warrantIn(reply.value);
    const { steadyMs, wallMs } = elapsed();
    if (warrant) warrant.ageMs += Math.ceil(Math.max(steadyMs - reply.took.steadyMs, wallMs - reply.took.wallMs, 0));
    return reply.value;
  }

  #post(message: ToWorker) {
    this.#worker.postMessage(message);
  }
}
