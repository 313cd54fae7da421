import { readFile } from "node:fs/promises";
import { homedir } from "node:os";
import { join } from "node:path";
import { Credentials } from "./credentials.js";
import { LocalEngine } from "./engine.js";
import { fileStorage } from "./files.js";
import { fetchTrusting } from "./node-fetch.js";
import { type Options, Phone, parseNetwork } from "./phone.js";
import { failingOnTrap, type Instance, loadGuarded, sharedInstance } from "./trap.js";

export * from "./common.js";
export { fileStorage };

/**
 * `network` is `network.json`, as text or parsed: all that the phone takes on trust. No server is asked yet.
 * What the phone has seen is kept in `~/.local/state/troth-js`, unless another storage is given.
 */
export async function connect(network: string | object, options: Options = {}): Promise<Phone> {
  const instance = await sharedInstance(loadCore);
  const home = join(process.env.XDG_STATE_HOME || join(homedir(), ".local/state"), "troth-js");
  const credentials = new Credentials();
  const file: { tls_roots?: unknown } = credentials.takeFromFile(parseNetwork(network));
  const servers = options.servers?.map((url) => credentials.takeFrom(url));
  const roots = Array.isArray(file.tls_roots) ? file.tls_roots.map(String) : [];
  const fetch = credentials.addedTo(options.fetch ?? fetchTrusting(roots));
  const storage = options.storage ?? fileStorage(home);
  return Phone.open(failingOnTrap(instance, new LocalEngine(instance, storage, fetch)), file, {
    ...options,
    servers,
    storage,
  });
}

/** The rest is compiled only when it is needed. It is read now, since an update may replace the package's files. */
async function loadCore(): Promise<Instance> {
  const [first, rest] = await Promise.all([
    readFile(new URL("../core/core_bg.wasm", import.meta.url)),
    readFile(new URL("../core/rest.wasm", import.meta.url)),
  ]);
  return loadGuarded(first, { now: () => new WebAssembly.Module(rest) });
}
