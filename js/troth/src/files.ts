import { mkdir, open, readdir, readFile, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { lock } from "proper-lockfile";
import type { Change, Storage } from "./storage.js";

/** Long enough to outwait the lock of a process that died, which is broken after 10 s. */
const WAITING = { retries: 500, minTimeout: 2, maxTimeout: 50, factor: 1.3, randomize: true };

/** A folder with a file for each name. Several processes may share it. */
export function fileStorage(dir: string): Storage {
  const queues = new Map<string, Promise<unknown>>();
  return {
    update(name, change, options) {
      // Within a process a queue is quicker than the lock, and fair.
      const done = (queues.get(name) ?? Promise.resolve()).then(() => update(dir, name, change, !options?.advice));
      const last: Promise<unknown> = done.catch(() => {}).then(() => queues.get(name) === last && queues.delete(name));
      queues.set(name, last);
      return done;
    },
    names: async () => ((await readdir(dir).catch(ifAbsent)) ?? []).filter((name) => !/\.(lock|draft)$/.test(name)),
  };
}

/** A crash at any point leaves the old file or the new one, whole. */
async function update(dir: string, name: string, change: Change, isDurable: boolean) {
  const [file, draft] = [join(dir, name), join(dir, `${name}.${process.pid}.draft`)];
  if (await mkdir(dir, { recursive: true })) await sync(join(dir, ".."));
  let lost: Error | undefined;
  const onCompromised = (error: Error) => {
    lost = error;
  };
  const unlock = await lock(file, { realpath: false, retries: WAITING, onCompromised });
  try {
    const changed = change(await readFile(file).catch(ifAbsent));
    if (changed === null) await rm(file, { force: true });
    if (!changed) return;
    const handle = await open(draft, "w");
    await handle
      .writeFile(changed)
      .then(() => (isDurable ? handle.sync() : undefined))
      .finally(() => handle.close());
    if (lost) throw lost;
    await rename(draft, file);
    if (isDurable) await sync(dir);
  } finally {
    if (!lost) await unlock();
  }
}

async function sync(dir: string) {
  // Windows cannot sync a folder.
  if (process.platform === "win32") return;
  const handle = await open(dir);
  await handle.sync().finally(() => handle.close());
}

function ifAbsent(error: NodeJS.ErrnoException): undefined {
  if (error.code !== "ENOENT") throw error;
}
