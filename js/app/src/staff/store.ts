// What a staff phone keeps: its key, and each entry that it has recorded. Every tab shares it.

import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import type { Key, Signed } from "troth";
import { Cell } from "../cell";
import type { Entry, Fund, Grant } from "../ledger";
import { remember } from "../remember";
import { trusted } from "../trust";

export interface Staff {
  network: string;
  key: Key;
  charity: bigint;
  /** The key's proof of possession, with which only that charity can grant it. */
  proof: string;
  /** As last proven, so that an entry can be drafted offline. */
  grant?: Grant;
  funds: Fund[];
}

export type Progress =
  | { status: "draft" }
  | { status: "signed"; signed: Signed }
  | { status: "saved"; height: bigint }
  /** The reason is proven, unless it is this phone that refused. */
  | { status: "refused"; reason: string; constraint?: string | undefined; byPhone?: true };

/** An entry on its way to the ledger. */
export interface Slip {
  /** The order in which slips were made, and are sent. */
  number: number;
  network: string;
  /** The entry's id. */
  row: string;
  key: Key;
  entry: Entry;
  progress: Progress;
  /** Counts the changes, so that a tab that has been overtaken changes nothing. */
  step: number;
}

interface Schema extends DBSchema {
  staff: { key: string; value: Staff };
  slips: { key: number; value: Slip; indexes: { network: string; row: string } };
}

/** Undefined until it has been read. */
export const kept = new Cell<{ staff?: Staff; slips: Slip[] } | undefined>(undefined);

const tabs = new BroadcastChannel("openhand");
tabs.onmessage = () => trusted && read();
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
  });
  return database;
}

export async function read() {
  const [transaction, { network }] = [(await open()).transaction(["staff", "slips"]), trusted.phone];
  const [staff, slips] = await Promise.all([
    transaction.objectStore("staff").get(network),
    transaction.objectStore("slips").index("network").getAll(network),
  ]);
  const now = { staff, slips: slips.filter((slip) => !localStorage.getItem(discardNote(slip))) };
  kept.set(now);
  return now;
}

/** `change` is given what is stored now, which another tab may have written, and may decline. */
export async function changeStaff(change: (old?: Staff) => Staff | undefined) {
  const { store, done } = (await open()).transaction("staff", "readwrite", { durability: "strict" });
  const staff = change(await store.get(trusted.phone.network));
  await announce(staff && store.put(staff), done);
}

/** Adding the same entry again does nothing, so a second tap is harmless. */
export async function addSlip(key: Key, entry: Entry) {
  const { store, done } = (await open()).transaction("slips", "readwrite", { durability: "strict" });
  const slip = {
    network: trusted.phone.network,
    row: `${entry.id}`,
    key,
    entry,
    progress: { status: "draft" },
    step: 0,
  };
  await announce((await store.index("row").count(slip.row)) || store.add(slip as Slip), done);
}

/** Moves a slip on, unless it has been changed or discarded since it was read. It is on disk when this returns. */
export async function moveSlip(slip: Slip, progress: Progress) {
  const { store, done } = (await open()).transaction("slips", "readwrite", { durability: "strict" });
  const isUnchanged = (await store.get(slip.number))?.step === slip.step && !localStorage.getItem(discardNote(slip));
  await announce(isUnchanged && store.put({ ...slip, progress, step: slip.step + 1 }), done);
}

/**
 * Forgets a slip, unless it has moved on since it was read. The wish is noted before anything is awaited: a page that
 * closes takes its IndexedDB transaction with it, and the payment would then be sent after all.
 */
export async function discardSlip(slip: Slip) {
  remember(discardNote(slip), "yes");
  const { store, done } = (await open()).transaction("slips", "readwrite", { durability: "strict" });
  await announce((await store.get(slip.number))?.step === slip.step && store.delete(slip.number), done);
  localStorage.removeItem(discardNote(slip));
}

const discardNote = ({ row, step }: Slip) => `openhand.discarded.${row}.${step}`;

async function announce(write: unknown, done: Promise<void>) {
  await Promise.all([write, done]);
  tabs.postMessage(null);
  await read();
}
