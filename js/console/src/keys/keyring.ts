// The keys that this browser knows.
//
// A key comes in only from a file, so the browser, which may delete its storage, never holds the only copy. What it stores
// is that file, and only if it is encrypted. An unlocked key is in this tab's memory, where no script can read it out.
//
// Locking or forgetting a key locks it in every tab. They are told so, and one that was frozen meanwhile finds that the
// key's session, which is noted in the storage, has ended.

import type { Key } from "troth";
import { Cell, elapsedMs } from "../from-app";

const PREFIX = "troth.console.key.";
const SESSION = "troth.console.session.";
const CHOSEN = "troth.console.chosen";
export const IDLE_MINUTES = 15;

export interface Keyring {
  /** The encrypted files, by their public keys. */
  stored: Record<string, string>;
  /** The public key that the console acts as. */
  chosen?: string;
  /** That key, unless it is locked. */
  unlocked?: Key;
}

export const keyring = new Cell<Keyring>(load());

/** The session in which this tab unlocked its key. It is `null` if the storage was full. */
let session: string | null = null;
const tabs = new BroadcastChannel("troth.console.lock");
tabs.onmessage = ({ data: publicKey }) => reload(publicKey);

function load(unlocked?: Key): Keyring {
  const files = Object.entries<string>(localStorage).filter(([name]) => name.startsWith(PREFIX));
  const stored = Object.fromEntries(files.map(([name, file]) => [name.slice(PREFIX.length), file]));
  const last = localStorage.getItem(CHOSEN) ?? "";
  return { stored, unlocked, chosen: unlocked?.publicKey ?? (last in stored ? last : Object.keys(stored)[0]) };
}

export function use(key: Key, encryptedFile?: string) {
  try {
    if (encryptedFile) localStorage.setItem(PREFIX + key.publicKey, encryptedFile);
    localStorage.setItem(CHOSEN, key.publicKey);
    if (!localStorage.getItem(SESSION + key.publicKey))
      localStorage.setItem(SESSION + key.publicKey, `${Math.random()}`);
  } catch {
    // The storage is full. The key's page then says that the file must be opened each time.
  }
  session = localStorage.getItem(SESSION + key.publicKey);
  navigator.storage?.persist?.();
  keyring.set(load(key));
}

/** Reads the storage again. This tab's key stays unlocked, unless it is the `locked` one or its session has ended. */
function reload(locked?: string) {
  const { unlocked } = keyring.value;
  const hasEnded = !!unlocked && session !== null && localStorage.getItem(SESSION + unlocked.publicKey) !== session;
  keyring.set(load(hasEnded || unlocked?.publicKey === locked ? undefined : unlocked));
}

function lockEverywhere(publicKey: string) {
  localStorage.removeItem(SESSION + publicKey);
  tabs.postMessage(publicKey);
  reload(publicKey);
}

export function lock() {
  const { unlocked } = keyring.value;
  if (unlocked) lockEverywhere(unlocked.publicKey);
  else reload();
}

/** Every signature goes through this, since a button may outlast its key by a moment. */
export function usable(key: Key): Key {
  lockIfIdle();
  reload();
  if (keyring.value.unlocked !== key) throw new Error("the key is locked. Unlock it, and try again");
  return key;
}

export function choose(publicKey: string) {
  localStorage.setItem(CHOSEN, publicKey);
  lock();
}

export function forget(publicKey: string) {
  localStorage.removeItem(PREFIX + publicKey);
  lockEverywhere(publicKey);
}

let touchedMs = 0;
/** It locks only this tab, since someone may be working in another. */
function lockIfIdle() {
  if (keyring.value.unlocked && elapsedMs() - touchedMs > IDLE_MINUTES * 60_000) keyring.set(load());
}
for (const event of ["pointerdown", "keydown", "change"]) {
  addEventListener(
    event,
    () => {
      // The first touch after a sleep may come before the timer.
      lockIfIdle();
      touchedMs = elapsedMs();
    },
    { capture: true },
  );
}
setInterval(lockIfIdle, 5000);
for (const event of ["storage", "pageshow", "visibilitychange"]) addEventListener(event, () => reload());
