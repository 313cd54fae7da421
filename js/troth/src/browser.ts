import load from "../core/core.js";
import { TrothError } from "./error.js";
import { indexedDbStorage } from "./indexed-db.js";
import { type Options, Phone } from "./phone.js";

export * from "./common.js";
export { indexedDbStorage };

let loaded: Promise<unknown> | undefined;

/**
 * `network` is `network.json`, as text or parsed: all that the phone takes on trust. No server is asked yet.
 * What the phone has seen is kept in IndexedDB, unless another storage is given.
 */
export async function connect(network: string | object, options: Options = {}): Promise<Phone> {
  if (typeof WebAssembly === "undefined") {
    throw new TrothError("unsupported", "answers are checked in WebAssembly, which is off here, as in Lockdown Mode");
  }
  loaded ??= load().catch((error) => {
    loaded = undefined;
    throw error;
  });
  await loaded;
  const phone = await Phone.open(network, { ...options, storage: options.storage ?? indexedDbStorage() });
  resumeOnWaking(new WeakRef(phone));
  return phone;
}

/** A hidden page's clocks may stop. A worker has no such event, and goes by its wall clock alone. */
function resumeOnWaking(phone: WeakRef<Phone>) {
  globalThis.document?.addEventListener("visibilitychange", () => phone.deref()?.resume());
}
