// A browser may delete a site's storage, as Safari does after a week without a visit, and others do when a disk is full.
//
// So the app asks for persistent storage, and warns while entries depend on storage that is not. It also notes its key and
// its unsent entries in localStorage, which some browsers spare, so that it can say afterwards what was lost.

import { Cell } from "../cell";
import { csvCell, csvLine } from "../csv";
import { shownMemo } from "../erasure";
import { money } from "../money";
import { remember } from "../remember";
import { trusted } from "../trust";
import { day } from "../words";
import { isSaved } from "./outbox";
import { kept, type Slip } from "./store";

export interface Note {
  publicKey: string;
  charity: string;
  /** Each unsent entry in words. */
  entries: string[];
}

/** Whether the browser has promised to keep the storage. */
export const isPersistent = new Cell(false);
/** What the storage held before the browser deleted it. It stays until it is dismissed. */
export const lost = new Cell<Note | undefined>(undefined);

const nameOf = (what: "kept" | "lost") => `openhand.${what}.${trusted.phone.network}`;
const stored = (what: "kept" | "lost"): Note | undefined => JSON.parse(localStorage.getItem(nameOf(what)) ?? "null");

export const unsentOf = (slips: Slip[]) => slips.filter((slip) => !isSaved(slip) && !slip.isUnwanted);

let hasAsked = false;

function takeNote() {
  if (!kept.value) return;
  const [{ staff, slips }, before] = [kept.value, stored("kept")];
  if (staff) {
    const entries = unsentOf(slips).map(inWords);
    remember(nameOf("kept"), JSON.stringify({ publicKey: staff.key.publicKey, charity: `${staff.charity}`, entries }));
    if (!hasAsked) navigator.storage?.persist?.().then((isGranted) => isPersistent.set(isGranted));
    hasAsked = true;
  } else if (before) {
    const entries = [...(stored("lost")?.entries ?? []), ...before.entries];
    localStorage.removeItem(nameOf("kept"));
    remember(nameOf("lost"), JSON.stringify({ ...before, entries }));
  }
  const gone = stored("lost");
  // Another tab may have made the key just after this one read the store.
  lost.set(gone && gone.publicKey !== staff?.key.publicKey ? gone : undefined);
}
kept.addEventListener("change", takeNote);
takeNote();

export function dismissLoss() {
  localStorage.removeItem(nameOf("lost"));
  lost.set(undefined);
}

function inWords({ entry: { at, kind, amount, fund, party, memo }, newPayee }: Slip): string {
  return `${day(at)}: ${kind} of ${money(amount)}, fund ${fund}, party ${newPayee ?? party}${memo && `, “${shownMemo(memo)}”`}`;
}

export function asCsv(slips: Slip[]): Blob {
  const columns = ["id", "at", "kind", "amount", "fund", "party"] as const;
  const line = ({ entry, newPayee }: Slip) =>
    csvLine([
      ...columns.map((column) => csvCell(column, entry[column])),
      csvCell("", shownMemo(entry.memo)),
      csvCell("", newPayee),
    ]);
  return new Blob(["\ufeff", csvLine([...columns, "memo", "new_payee"]), ...slips.map(line)], { type: "text/csv" });
}
