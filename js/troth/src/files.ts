import { randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, rm, rmdir, stat, unlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Change, Storage } from "./storage.js";

/** A process that holds a lock for this long is taken to have died. If it was only paused, its update fails. */
const HOLD_MS_MAX = 5000;

/** A folder with a file for each name. Several processes may share it. */
export function fileStorage(dir: string): Storage {
  const queues = new Map<string, Promise<unknown>>();
  return {
    update(name, change, options) {
      // Within a process a queue is quicker than the lock, and fair.
      const done = (queues.get(name) ?? Promise.resolve()).then(async () => {
        if (await mkdir(dir, { recursive: true })) await sync(join(dir, ".."));
        await (options?.advice ? advise : update)(dir, name, change);
      });
      const last: Promise<unknown> = done.catch(() => {}).then(() => queues.get(name) === last && queues.delete(name));
      queues.set(name, last);
      return done;
    },
    names: async () => ((await readdir(dir).catch(ifAbsent)) ?? []).filter((name) => !/\.(lock|draft)$/.test(name)),
  };
}

/** A crash at any point leaves the old file or the new one, whole. */
async function update(dir: string, name: string, change: Change) {
  const file = join(dir, name);
  const draft = await lock(`${file}.lock`);
  try {
    const changed = change(await readFile(file).catch(ifAbsent));
    if (changed === null) await rm(file, { force: true });
    // Each of these fails if the lock was lost.
    if (!changed) return await unlink(draft);
    await writeFile(draft, changed, { flag: "r+", flush: true });
    await rename(draft, file);
    await sync(dir);
  } catch (error) {
    const { code, path } = error as NodeJS.ErrnoException;
    throw code === "ENOENT" && path === draft
      ? new Error("this process stood still until it lost its lock; try again")
      : error;
  } finally {
    await rm(draft, { force: true });
    await rmdir(`${file}.lock`).catch(() => {});
  }
}

/**
 * Node has no file locks, and the usual libraries let a paused holder overwrite its successor. Here the lock is a folder
 * with its holder's draft in it, whose path is returned. Breaking the lock deletes that draft, so it can never be stored.
 */
async function lock(folder: string): Promise<string> {
  const id = randomUUID();
  const prepared = `${folder}.${id}.draft`;
  await mkdir(prepared);
  try {
    await writeFile(join(prepared, id), "");
    for (let holder: string | undefined, since = performance.now(); ; await sleep(1 + 4 * Math.random())) {
      // A folder can be put in the place of another only if that is empty.
      const refusal = await rename(prepared, folder).catch((error: NodeJS.ErrnoException) => error);
      if (!refusal) return join(folder, id);
      const [found] = (await readdir(folder).catch(ifAbsent)) ?? [];
      if (found !== holder) {
        // The holder may have died long before this process began. Both dates are by the file system's clock.
        const [ours, theirs] = await Promise.all([stat(join(prepared, id)), stat(folder).catch(ifAbsent)]);
        [holder, since] = [found, performance.now() - Math.max(0, ours.mtimeMs - (theirs?.ctimeMs ?? Infinity))];
      }
      if (!found) await rmdir(folder).catch(() => {});
      if (performance.now() - since < HOLD_MS_MAX) continue;
      if (found) await rm(join(folder, found), { force: true });
      else if (refusal.code !== "ENOTEMPTY" && refusal.code !== "EEXIST") throw refusal;
    }
  } finally {
    await rm(prepared, { recursive: true, force: true });
  }
}

/** It takes no lock, which a process that is just ending might leave behind. */
async function advise(dir: string, name: string, change: Change) {
  const file = join(dir, name);
  const changed = change(await readFile(file).catch(ifAbsent));
  if (changed === null) await rm(file, { force: true });
  if (changed) await writeFile(file, changed);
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
