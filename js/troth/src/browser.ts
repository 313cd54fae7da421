import { compile, progressedAt } from "./download.js";
import type { Engine } from "./engine.js";
import { TrothError } from "./error.js";
import { indexedDbStorage } from "./indexed-db.js";
import { type Options, Phone } from "./phone.js";
import { Remote } from "./remote.js";
import type { Storage } from "./storage.js";

export * from "./common.js";
export { indexedDbStorage };

const PHONE_PROOF_BYTES = 8 << 20;
/** A busy device needs time to start the verifier, however short the timeout. */
const PATIENCE_MIN_MS = 4000;

/** What all of a page's clients share. */
interface Parts {
  /** It ends the downloads. */
  ending: AbortController;
  first?: Promise<WebAssembly.Module>;
  rest?: Promise<WebAssembly.Module>;
  remote?: Promise<Remote | undefined>;
}

let parts: Parts = { ending: new AbortController() };

/**
 * `network` is `network.json`, as text or parsed: all that the phone takes on trust. No server is asked yet.
 * What the phone has seen is kept in IndexedDB, unless another storage is given.
 *
 * Answers are checked in a Web Worker, so that the page never waits for that. A function cannot be sent to a worker,
 * so with a `storage` or a `fetch` they are checked on the calling thread, as they are if the page allows no worker.
 */
export async function connect(network: string | object, options: Options = {}): Promise<Phone> {
  if (typeof WebAssembly === "undefined") {
    throw new TrothError("unsupported", "answers are checked in WebAssembly, which is off here, as in Lockdown Mode");
  }
  const storage = options.storage ?? indexedDbStorage();
  const engine = await unlessStalled(loadEngine(storage, options), options.timeoutMs);
  const maxProofBytes = options.maxProofBytes ?? PHONE_PROOF_BYTES;
  const phone = await Phone.open(engine, network, { ...options, storage, maxProofBytes });
  resumeOnWaking(new WeakRef(phone));
  return phone;
}

// Bundlers recognise exactly these expressions.
const firstUrl = () => new URL("../core/core_bg.wasm", import.meta.url);
const restUrl = () => new URL("../core/rest.wasm", import.meta.url).href;

async function loadEngine(storage: Storage, options: Options): Promise<Engine> {
  const loading = parts;
  loading.first ??= compile(firstUrl(), loading.ending.signal).catch((error) => {
    loading.first = loading.remote = undefined;
    throw error;
  });
  const mayUseWorker = !options.storage && !options.fetch;
  const [worker, first] = await Promise.all([mayUseWorker && sharedWorker(loading, loading.first), loading.first]);
  if (worker) return worker.newEngine();

  // A page's own thread must not block on a download, so it takes both parts of the core at once.
  loading.rest ??= compile(restUrl(), loading.ending.signal).catch((error) => {
    loading.rest = undefined;
    throw error;
  });
  const [inPage, rest] = await Promise.all([import("./in-page.js"), loading.rest]);
  return inPage.engineInPage(first, rest, storage, options.fetch);
}

async function sharedWorker(loading: Parts, first: Promise<WebAssembly.Module>): Promise<Remote | undefined> {
  loading.remote ??= Remote.start(first, restUrl(), loading.ending.signal);
  const current = loading.remote;
  const worker = await current;
  if (!worker?.failure) return worker;
  if (loading.remote === current) loading.remote = undefined;
  return sharedWorker(loading, first);
}

/** A download may take any time while it keeps arriving. After one has stalled, the next `connect` begins afresh. */
function unlessStalled(engine: Promise<Engine>, timeoutMs = 20_000): Promise<Engine> {
  const [loading, began, patience] = [parts, performance.now(), Math.max(timeoutMs, PATIENCE_MIN_MS)];
  return new Promise((resolve, reject) => {
    const timer = setInterval(() => {
      if (performance.now() < Math.max(began, progressedAt) + patience) return;
      clearInterval(timer);
      reject(new TrothError("timeout", "the download of the verifier has stalled, so connect again"));
      loading.ending.abort();
      if (parts === loading) parts = { ending: new AbortController() };
    }, 100);
    engine.then(resolve, reject).then(() => clearInterval(timer));
  });
}

/** A hidden page's clocks may stop. A worker has no such event, and goes by its wall clock alone. */
function resumeOnWaking(phone: WeakRef<Phone>) {
  globalThis.document?.addEventListener("visibilitychange", () => phone.deref()?.resume());
}
