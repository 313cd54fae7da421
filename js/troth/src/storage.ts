/** Given what is stored, returns what to store instead: `null` to delete it, or `undefined` to leave it. */
export type Change = (stored: Uint8Array | undefined) => Uint8Array | null | undefined;

/** Where a phone keeps the newest header that it has seen, and writes whose outcome it has not. */
export interface Storage {
  /**
   * Calls `change` once. No other update of that name, by any tab or process, may come between its read and its write.
   * The write must outlast a loss of power by the time this resolves. Neither holds if it is only `advice`.
   */
  update(name: string, change: Change, options?: { advice: boolean }): Promise<void>;
  names(): Promise<string[]>;
}

/** A phone with this storage starts afresh each time, so a server could show it an older state than it once saw. */
export function memoryStorage(): Storage {
  const values = new Map<string, Uint8Array>();
  return {
    async update(name, change) {
      const changed = change(values.get(name));
      if (changed === null) values.delete(name);
      if (changed) values.set(name, changed);
    },
    names: async () => [...values.keys()],
  };
}

/** Another tab or process may hold the storage for good. `work` is not stopped, and may still take effect. */
export function inTime<T>(work: Promise<T>, timeoutMs = 20_000, beganMs = performance.now()): Promise<T> {
  return new Promise((resolve, reject) => {
    // Bare fields, like the core's errors, because the class of an error does not survive being posted.
    const giveUp = () =>
      reject({ kind: "storage", message: "the storage is too slow, or another tab keeps it locked" });
    // Even with no time left, a storage that works gets long enough.
    const timer = setTimeout(
      giveUp,
      Math.min(Math.max(beganMs + timeoutMs - performance.now(), timeoutMs / 4, 1000), 2 ** 30),
    );
    work.then(resolve, reject).then(() => clearTimeout(timer));
  });
}

export async function read(storage: Storage, name: string): Promise<Uint8Array | undefined> {
  let found: Uint8Array | undefined;
  const look: Change = (stored) => {
    found = stored;
    return undefined;
  };
  await storage.update(name, look, { advice: true });
  return found;
}
