import { compile } from "./download.js";
import type { Engine } from "./engine.js";
import { TrothError } from "./error.js";
import { indexedDbStorage } from "./indexed-db.js";
import { type Options, Phone } from "./phone.js";
import { Remote } from "./remote.js";
import type { Storage } from "./storage.js";

export * from "./common.js";
export { indexedDbStorage };

const PHONE_PROOF_BYTES = 8 << 20;

let compiled: Promise<WebAssembly.Module> | undefined;
let compiledRest: Promise<WebAssembly.Module> | undefined;
let remote: Promise<Remote | undefined> | undefined;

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
  compiled ??= compile(firstUrl()).catch((error) => {
    compiled = undefined;
    remote = undefined;
    throw error;
  });
  const module = compiled;
  const storage = options.storage ?? indexedDbStorage();
  const [worker] = await Promise.all([options.storage || options.fetch ? undefined : sharedWorker(module), module]);
  const engine = worker?.newEngine() ?? (await engineInPage(await module, storage, options));
  const maxProofBytes = options.maxProofBytes ?? PHONE_PROOF_BYTES;
  const phone = await Phone.open(engine, network, { ...options, storage, maxProofBytes });
  resumeOnWaking(new WeakRef(phone));
  return phone;
}

// Bundlers recognise exactly these expressions.
const firstUrl = () => new URL("../core/core_bg.wasm", import.meta.url);
const restUrl = () => new URL("../core/rest.wasm", import.meta.url).href;

/** A page's own thread must not block on a download, so it takes both parts of the core at once. */
async function engineInPage(module: WebAssembly.Module, storage: Storage, options: Options): Promise<Engine> {
  compiledRest ??= compile(restUrl()).catch((error) => {
    compiledRest = undefined;
    throw error;
  });
  const [inPage, rest] = await Promise.all([import("./in-page.js"), compiledRest]);
  return inPage.engineInPage(module, rest, storage, options.fetch);
}

async function sharedWorker(module: Promise<WebAssembly.Module>): Promise<Remote | undefined> {
  remote ??= Remote.start(module, restUrl());
  const current = remote;
  const worker = await current;
  if (!worker?.failure) return worker;
  if (remote === current) remote = undefined;
  return sharedWorker(module);
}

/** A hidden page's clocks may stop. A worker has no such event, and goes by its wall clock alone. */
function resumeOnWaking(phone: WeakRef<Phone>) {
  globalThis.document?.addEventListener("visibilitychange", () => phone.deref()?.resume());
}
