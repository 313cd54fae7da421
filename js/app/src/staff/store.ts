// What a staff phone keeps: its key, and each entry that it has recorded. Every tab shares it.

import { type DBSchema, type IDBPDatabase, type IDBPObjectStore, type IDBPTransaction, openDB } from "idb";
import type { Key, Signed } from "troth";
import { Cell } from "../cell";
import type { Entry, Fund, Grant } from "../ledger";
import type { Choices } from "../names";
import { trusted } from "../trust";
import type { KeyScope } from "./key-scope";

export interface Staff {
  network: string;
  key: Key;
  charity: bigint;
  /** The key's proof of possession, with which only that charity can grant it. */
  proof: string;
  /** As last proven, so that an entry can be drafted offline. */
  grant?: Grant;
  scope?: KeyScope;
  funds: Fund[];
  /** Missing on a network without names. */
  choices?: Choices;
  /** How many values the network had erased when `funds` and `choices` were read. */
  erasures?: bigint;
}

export type Progress =
  | { status: "draft" }
  | { status: "signed"; signed: Signed }
  | { status: "saved"; height: bigint }
  /** The reason is proven, unless it is this phone that refused. */
  | { status: "refused"; reason: string; code?: string; constraint?: string | undefined; byPhone?: true };

/** What staff have asked to record. */
export interface Recording {
  entry: Entry;
  /** The name of the entry's payee, if the ledger does not have that payee yet. The entry's `party` is then provisional. */
  newPayee?: string;
  /** The payees of that name whom staff have said that they do not mean. */
  namesakes?: bigint[];
}

/** An entry on its way to the ledger. */
export interface Slip extends Recording {
  /** The order in which slips were made, and are sent. */
  number: number;
  network: string;
  /** The entry's id. */
  row: string;
  key: Key;
  progress: Progress;
  /** Counts the changes, so that a tab that has been overtaken changes nothing. */
  step: number;
  /** It was discarded when it had just been signed. That signature may be paid, but it gets no other. */
  isUnwanted?: boolean;
  /** How many values the network had erased when this was last compared with the ledger. */
  erasures?: bigint;
}

/** A slip's next step. The entry is given if signing has completed it. */
export type Move = Pick<Slip, "progress"> & Partial<Recording>;

interface Schema extends DBSchema {
  staff: { key: string; value: Staff };
  slips: { key: number; value: Slip; indexes: { network: string; row: string } };
}

/** Another tab may be frozen while it holds a store. */
const WAIT_MS_MAX = 20_000;
/** The longest that browsers allow. */
const COOKIE_LIFE_S = 400 * 86_400;

/** Undefined until it has been read. */
export const kept = new Cell<{ staff?: Staff; slips: Slip[] } | undefined>(undefined);

const tabs = new BroadcastChannel("openhand");
tabs.onmessage = () => trusted && reread();
let database: Promise<IDBPDatabase<Schema>> | undefined;

function open() {
  database ??= openDB<Schema>("openhand", 1, {
    upgrade(fresh) {
      fresh.createObjectStore("staff", { keyPath: "network" });
      const slips = fresh.createObjectStore("slips", { keyPath: "number", autoIncrement: true });
      slips.createIndex("network", "network");
      slips.createIndex("row", "row", { unique: true });
    },
    // Some browsers drop the connection while the app is in the background.
    terminated: () => (database = undefined),
  }).catch((error) => {
    database = undefined;
    throw error;
  });
  return database;
}

export async function read() {
  const { network } = trusted.phone;
  const [staff, slips] = await transact(["staff", "slips"], "readonly", (transaction) =>
    Promise.all([
      transaction.objectStore("staff").get(network),
      transaction.objectStore("slips").index("network").getAll(network),
    ]),
  );
  const now = {
    staff,
    slips: slips.filter((slip) => !isDiscarded(slip)).map((slip): Slip => ({ ...slip, isUnwanted: isUnwanted(slip) })),
  };
  kept.set(now);
  return now;
}

/** The payees that need not be read again, now that the network has made so many `erasures`. */
export const knownPayees = (staff: Staff, erasures: bigint) =>
  ((staff.erasures ?? 0n) === erasures && staff.choices?.payees) || [];

/** `change` is given what is stored now, which another tab may have written, and may decline. */
export function changeStaff(change: (old?: Staff) => Staff | undefined) {
  return write("staff", async (store) => {
    const staff = change(await store.get(trusted.phone.network));
    if (staff) await store.put(staff);
  });
}

/** Adding the same entry again does nothing, so a second tap is harmless. If this throws, nothing was added. */
export function addSlip(key: Key, { entry, newPayee, namesakes }: Recording) {
  const slip = {
    network: trusted.phone.network,
    row: `${entry.id}`,
    key,
    entry,
    newPayee,
    namesakes,
    progress: { status: "draft" },
    step: 0,
  };
  return write("slips", async (store) => (await store.index("row").count(slip.row)) || store.add(slip as Slip));
}

/** Moves a slip on, unless it has been changed or discarded since it was read. It is on disk when this returns. */
export function moveSlip({ number, step }: Slip, move: Move) {
  return write("slips", async (store) => {
    const stored = await store.get(number);
    if (stored?.step === step && !isDiscarded(stored)) await store.put({ ...stored, ...move, step: step + 1 });
  });
}

/** For saved slips, which no tab moves on any more. */
export function changeSlips(slips: Slip[], change: (stored: Slip) => Slip) {
  return write("slips", async (store) => {
    for (const { number } of slips) {
      const stored = await store.get(number);
      if (stored) await store.put(change(stored));
    }
  });
}

/** Makes a draft of a refused slip, for the key that the phone has now. It keeps its id, so it is recorded at most once. */
export function resendSlip({ number, step }: Slip, key: Key, at: Date) {
  return write("slips", async (store) => {
    const stored = await store.get(number);
    if (stored?.step !== step || stored.progress.status !== "refused" || isDiscarded(stored)) return;
    await store.put({ ...stored, key, entry: { ...stored.entry, at }, progress: { status: "draft" }, step: step + 1 });
  });
}

/**
 * Forgets a slip, or marks it as unwanted if it has been signed meanwhile. The wish is noted before anything is
 * awaited: a page that closes takes its IndexedDB transaction with it, and the payment would then be sent after all.
 * It returns the slip as it was stored, for `restoreSlip`.
 */
export async function discardSlip(slip: Slip): Promise<Slip | undefined> {
  try {
    localStorage.setItem(discardNote(slip), "yes");
  } catch {
    setCookie(slip, COOKIE_LIFE_S);
  }
  let stored: Slip | undefined;
  await write("slips", async (store) => {
    stored = await store.get(slip.number);
    if (stored) await (mayBePaid(stored) ? store.put({ ...stored, isUnwanted: true }) : store.delete(slip.number));
  });
  localStorage.removeItem(discardNote(slip));
  setCookie(slip, 0);
  return stored;
}

/** Undoes `discardSlip`. The slip keeps its turn, since a later payment may need it. */
export function restoreSlip(discarded: Slip) {
  return write("slips", async (store) => {
    const slip = (await store.get(discarded.number)) ?? discarded;
    await store.put({ ...slip, isUnwanted: false });
  });
}

/** If localStorage is full, a cookie is the only other thing that is written at once and is seen by every tab. */
function setCookie(slip: Slip, lifeS: number) {
  // biome-ignore lint/suspicious/noDocumentCookie: the Cookie Store API is asynchronous.
  document.cookie = `${discardNote(slip)}=yes; max-age=${lifeS}; path=/; samesite=strict`;
}

const discardNote = ({ row }: Slip) => `openhand.discarded.${row}`;
const isUnwanted = (slip: Slip) =>
  !!(slip.isUnwanted || localStorage.getItem(discardNote(slip))) || document.cookie.includes(`${discardNote(slip)}=`);
const mayBePaid = ({ progress }: Slip) => progress.status === "signed" || progress.status === "saved";
const isDiscarded = (slip: Slip) => isUnwanted(slip) && !mayBePaid(slip);

/** A list that may lack an entry is not shown, or the entry would be recorded again. The outbox reads it anew. */
const reread = () => read().catch(() => kept.set(undefined));

type Name = "staff" | "slips";

/** It throws only if nothing was written. */
async function write<N extends Name>(
  name: N,
  work: (store: IDBPObjectStore<Schema, N[], N, "readwrite">) => Promise<unknown>,
) {
  await transact([name], "readwrite", (transaction) => work(transaction.objectStore(name)));
  tabs.postMessage(null);
  await reread();
}

async function transact<N extends Name, Mode extends IDBTransactionMode, T>(
  names: N[],
  mode: Mode,
  work: (transaction: IDBPTransaction<Schema, N[], Mode>) => Promise<T>,
): Promise<T> {
  const transaction = (await open()).transaction(names, mode, { durability: "strict" });
  let stalled: Error | undefined;
  const timer = setTimeout(() => {
    // This throws if the transaction is already committing, and its own ending then counts.
    try {
      transaction.abort();
      stalled = new Error("this phone's storage does not answer; close this app's other tabs, and try again");
    } catch {}
  }, WAIT_MS_MAX);
  try {
    const [, result] = await Promise.all([transaction.done, (async () => work(transaction))()]);
    return result;
  } catch (error) {
    throw stalled ?? error;
  } finally {
    clearTimeout(timer);
  }
}
