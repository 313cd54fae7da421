// The Web Worker in which a page's clients make their requests and check the replies.

import { restOnDemand } from "./download.js";
import { type Engine, LocalEngine } from "./engine.js";
import { indexedDbStorage } from "./indexed-db.js";
import { type Reply, stopwatch, type ToWorker } from "./messages.js";
import { type Instance, loadGuarded } from "./trap.js";
import { warmingUp } from "./warm-up.js";

const storage = indexedDbStorage();
const engines = new Map<number, Engine>();
const cancellers = new Map<number, () => void>();

let instance: Instance;

async function start(module: WebAssembly.Module, restUrl: string) {
  instance = await loadGuarded(module, restOnDemand(restUrl));
  // The page then ends this worker, and fails its calls.
  instance.trapListeners.add((error) => reportError(error));
  postMessage("ready");
}

addEventListener("message", ({ data }: MessageEvent<ToWorker>) => {
  if ("module" in data) start(data.module, data.restUrl).catch(reportError);
  else if ("cancel" in data) cancellers.get(data.cancel)?.();
  else if ("drop" in data) engines.delete(data.drop);
  else serve(data).catch(reportError);
});

async function serve({ call, engine: id, method, args }: Extract<ToWorker, { call: number }>) {
  const elapsed = stopwatch();
  const engine = engines.get(id) ?? new LocalEngine(instance, storage, warmingUp(instance));
  engines.set(id, engine);
  const cancelled = new Promise<void>((resolve) => cancellers.set(call, resolve));
  const work: Promise<unknown> = Reflect.apply(engine[method], engine, [...args, cancelled]);
  const ending = await work.then(
    (value) => ({ value }),
    (thrown) => ({ thrown }),
  );
  // The core holds on to `cancelled` until it settles.
  cancellers.get(call)?.();
  cancellers.delete(call);
  if (!instance.trap) postMessage({ call, took: elapsed(), ...ending } satisfies Reply);
}
