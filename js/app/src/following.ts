// The funds that this phone follows, each by a proven subscription. Only the height up to which the donor has seen a
// fund is stored. The news above it is proven again at each start, so closing the app loses none.

import { type RowChange, type Subscription, sql } from "troth";
import { Cell } from "./cell";
import { isIdle } from "./checked";
import { balanceOf, type Entry, ofFund } from "./ledger";
import { note } from "./lies";
import { remember } from "./remember";
import { trusted } from "./trust";

const FUNDS_MAX = 5;
const TICK_MS = 1000;
const RETRY_MS = 3000;
/** `cents` is what the entries have done to the balance. */
const NO_NEWS = { added: 0, changed: 0, deleted: 0, cents: 0n };

export interface Followed {
  fund: bigint;
  /** `news` counts what happened to entries above `seen`, up to `height`. */
  seen: bigint;
  height: bigint;
  news: typeof NO_NEWS;
  /** The id of the last entry that the news is about. It may be dated long ago. */
  latest?: bigint;
  /** Why there may be more news than this. */
  error?: unknown;
  /** The greatest height that a poll has proven, with or without news. */
  proven?: bigint;
  running?: AbortController;
}

export const followed = new Cell<Followed[]>([]);

const prefix = () => `openhand.follows.${trusted.phone.network}.`;
/** Where the history of a fund's stored height is kept, once a subscription has named it. */
const historyKey = (fund: bigint) => `${prefix()}${fund}.history`;
const announce = () => followed.set(followed.value);

export function startFollowing() {
  addEventListener("storage", load);
  setInterval(startOrPause, TICK_MS);
  load();
}

/** Follows the changes above `seen`. For a fund that is followed already, this dismisses the news up to there. */
export function follow(fund: bigint, seen: bigint) {
  if (followed.value.filter((other) => other.fund !== fund).length >= FUNDS_MAX) {
    throw new Error(
      `this phone can follow ${FUNDS_MAX} funds, and follows funds ${followed.value.map(({ fund }) => fund).join(", ")}`,
    );
  }
  // The height of news is of the subscription's history, so that stays with it.
  if (!followed.value.some((one) => one.fund === fund)) localStorage.removeItem(historyKey(fund));
  localStorage.setItem(prefix() + fund, `${seen}`);
  load();
}

export function unfollow(fund: bigint) {
  localStorage.removeItem(historyKey(fund));
  localStorage.removeItem(prefix() + fund);
  load();
}

/** Makes `followed` agree with the storage, which other tabs also write. */
function load() {
  const before = followed.value;
  const names = Object.keys(localStorage).filter((name) => name.startsWith(prefix()));
  const now = names.sort().flatMap((name) => {
    const texts = [name.slice(prefix().length), localStorage.getItem(name) ?? ""] as const;
    if (!texts.every((text) => /^-?\d+$/.test(text))) return [];
    const [fund, seen] = [BigInt(texts[0]), BigInt(texts[1])];
    return before.find((old) => old.fund === fund && old.seen === seen) ?? { fund, seen, height: seen, news: NO_NEWS };
  });
  for (const old of before) if (!now.includes(old)) old.running?.abort();
  followed.set(now);
}

function startOrPause() {
  for (const one of followed.value) {
    if (document.hidden || isIdle()) one.running?.abort();
    else if (!one.running) listen(one);
  }
}

async function listen(one: Followed) {
  one.running = new AbortController();
  const { signal } = one.running;
  let changes: Subscription<Entry> | undefined;
  // A subscription can start although no server can prove anything new, so only progress ends a warning.
  function noteProgress() {
    if (!changes || changes.height <= (one.proven ?? one.seen)) return;
    one.proven = changes.height;
    if (!one.error) return;
    one.error = undefined;
    announce();
  }
  // A poll that finds no news yields nothing, and shows only in the subscription's height.
  const timer = setInterval(noteProgress, TICK_MS);
  try {
    const statement = sql`SELECT * FROM entries WHERE ${ofFund(one.fund)}`;
    const history = localStorage.getItem(historyKey(one.fund)) ?? undefined;
    changes = await trusted.phone.watch<Entry>(statement, { after: one.height, history, signal });
    remember(historyKey(one.fund), changes.history);
    for await (const change of changes) {
      addNews(one, change);
      noteProgress();
      announce();
    }
  } catch (error) {
    if (signal.aborted) return;
    note(error);
    noteProgress();
    one.error = error;
    announce();
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  } finally {
    clearInterval(timer);
    one.running = undefined;
  }
}

const effectOf = (rows: readonly Entry[]) =>
  balanceOf(rows.map(({ kind, amount }) => ({ kind, count: 1n, sum: amount })));

function addNews(one: Followed, { height, added, removed }: RowChange<Entry>) {
  const removedIds = new Set(removed.map(({ id }) => id));
  const changed = added.filter(({ id }) => removedIds.has(id)).length;
  one.height = height;
  one.latest = (added[0] ?? removed[0])?.id ?? one.latest;
  one.news = {
    added: one.news.added + added.length - changed,
    changed: one.news.changed + changed,
    deleted: one.news.deleted + removed.length - changed,
    cents: one.news.cents + effectOf(added) - effectOf(removed),
  };
}
