import type { Storage } from "./storage.js";

const STORE = "home";

/** Transactions on one store take turns, also between tabs. */
export function indexedDbStorage(database = "troth"): Storage {
  let opened: Promise<IDBDatabase> | undefined;
  const unfinished = new Set<() => void>();
  // If the site's data is cleared, Chromium closes the database and aborts no transaction.
  const forget = () => {
    opened = undefined;
    for (const fail of unfinished) fail();
  };

  async function transact(durability: IDBTransactionDurability, work: (store: IDBObjectStore) => void) {
    opened ??= open(database, forget);
    const transaction = (await opened).transaction(STORE, "readwrite", { durability });
    let fail = () => {};
    await new Promise((resolve, reject) => {
      fail = () => reject(transaction.error ?? new Error("IndexedDB gave up"));
      unfinished.add(fail);
      transaction.oncomplete = resolve;
      transaction.onabort = fail;
      work(transaction.objectStore(STORE));
    }).finally(() => unfinished.delete(fail));
  }

  return {
    update: (name, change, options) =>
      transact(options?.advice ? "relaxed" : "strict", (store) => {
        const stored = store.get(name);
        stored.onsuccess = () => {
          const changed = change(stored.result);
          if (changed === null) store.delete(name);
          if (changed) store.put(changed, name);
        };
      }),
    async names() {
      let names: IDBRequest<IDBValidKey[]> | undefined;
      await transact("relaxed", (store) => {
        names = store.getAllKeys();
      });
      return names?.result.map(String) ?? [];
    },
  };
}

/** A browser may close a database at any time, such as when the page has been in the background. */
function open(name: string, onLoss: () => void): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE);
    request.onerror = () => {
      onLoss();
      reject(request.error);
    };
    request.onsuccess = () => {
      const database = request.result;
      database.onclose = onLoss;
      database.onversionchange = () => {
        database.close();
        onLoss();
      };
      resolve(database);
    };
  });
}
