// The keys that this browser knows.
//
// A key comes in only from a file, so the browser, which may delete its storage, never holds the only copy. What it stores
// is that file, and only if it is encrypted. An unlocked key is in this tab's memory, where no script can read it out.

import type { Key } from "troth";
import { Cell, elapsedMs } from "../from-app";

const PREFIX = "troth.console.key.";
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
  } catch {
    // The storage is full. The key's page then says that the file must be opened each time.
  }
  navigator.storage?.persist?.();
  keyring.set(load(key));
}

export const lock = () => keyring.set(load());

export function choose(publicKey: string) {
  localStorage.setItem(CHOSEN, publicKey);
  lock();
}

export function forget(publicKey: string) {
  localStorage.removeItem(PREFIX + publicKey);
  const { unlocked } = keyring.value;
  keyring.set(load(unlocked?.publicKey === publicKey ? undefined : unlocked));
}

let touchedMs = 0;
function lockIfIdle() {
  if (keyring.value.unlocked && elapsedMs() - touchedMs > IDLE_MINUTES * 60_000) lock();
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
addEventListener("storage", () => keyring.set(load(keyring.value.unlocked)));
