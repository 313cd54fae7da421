// A browser compiles each function when it is first called, which takes longer than checking a reply does.
// So while its first call is on the network, the core checks a recorded reply of a tiny network, and throws the answer away.

import { LocalEngine, type Step } from "./engine.js";
import { Host } from "./host.js";
import { memoryStorage } from "./storage.js";
import type { Instance } from "./trap.js";
import { SAMPLE } from "./warm-up-sample.js";

const QUERY = "SELECT *, count(*) OVER (), sum(n) OVER () FROM t WHERE n > 9 ORDER BY n DESC LIMIT 3";

const warmed = new WeakSet<Instance>();

/** The first call of `fetch` for an instance sets off its warm-up. */
export function warmingUp(instance: Instance, fetch = globalThis.fetch): typeof globalThis.fetch {
  return (...request) => {
    // The timer lets the request leave first. A warm-up that fails costs only time.
    if (!warmed.has(instance)) setTimeout(() => checkSample(instance).catch(() => {}));
    warmed.add(instance);
    return fetch(...request);
  };
}

/** Its nonce is always the same, so that a recorded time reading fits. No real client may run on it. */
class SampleHost extends Host {
  override random(bytes: Uint8Array) {
    bytes.fill(1);
  }
}

class SampleEngine extends LocalEngine {
  async ask(file: object, text: string): Promise<Step | undefined> {
    await this.openOn(SampleHost, { file, servers: [""], learnsAddresses: false, strict: false });
    let end = () => {};
    const ended = new Promise<void>((resolve) => (end = resolve));
    return this.start(0, { text, parameters: [], keepProof: false }, ended).finally(end);
  }
}

const replay: typeof fetch = async (url) =>
  `${url}`.includes("/query")
    ? new Response(Uint8Array.from(atob(SAMPLE.reply), (char) => char.charCodeAt(0)))
    : new Response(null, { status: 404 });

/** Its client shares nothing but code with the others. Only the recorder gives it a `fetch` that makes real calls. */
export function checkSample(instance: Instance, file: object = SAMPLE.file, fetch = replay): Promise<Step | undefined> {
  return new SampleEngine(instance, memoryStorage(), fetch).ask(file, QUERY);
}
