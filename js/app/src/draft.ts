// What has been typed into a form and not yet used. It outlives the form, which Back or a reload can remove at any time.

import { Cell } from "./cell";

export type Fields = Record<string, string>;
/** It fires `taken` when another tab has changed or used it. */
export type Draft = Cell<Fields | undefined>;

const drafts = new Map<string, Draft>();

/** The draft of this name. It lasts as long as the tab, unless it is kept in `localStorage`. */
export function draftOf(name: string, storage = sessionStorage): Draft {
  const key = `openhand.draft.${name}`;
  const known = drafts.get(key);
  if (known) return known;

  const stored = () => JSON.parse(storage.getItem(key) ?? "null") ?? undefined;
  const draft: Draft = new Cell(stored());
  function store() {
    try {
      if (draft.value) storage.setItem(key, JSON.stringify(draft.value));
      else storage.removeItem(key);
    } catch {
      // The storage is full, so the draft lasts only as long as the page. An older text must not come back in its place.
      storage.removeItem(key);
    }
  }
  draft.addEventListener("change", store);
  // A draft that another tab has used must not be offered again here. What is heard is not written back.
  addEventListener("storage", (event) => {
    if (event.key !== key) return;
    draft.removeEventListener("change", store);
    draft.set(stored());
    draft.addEventListener("change", store);
    draft.dispatchEvent(new Event("taken"));
  });
  drafts.set(key, draft);
  return draft;
}
