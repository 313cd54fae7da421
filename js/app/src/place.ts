// Going back keeps the place: a view's filter, the length of its lists, and how far it was scrolled.
// No answer is kept. The browser would scroll before the new one has come, so the app does that itself.

import { useState } from "preact/hooks";
import { useCell } from "./cell";
import { href, parseRoute, route } from "./route";

interface Place {
  link: string;
  top: number;
  limits: Map<string, number>;
}

/** The state of each entry in the browser's history that has been shown. A new entry has none. */
const VISITED = "visited";

const byLink = new Map<string, Place>();
const lastByPath = new Map<string, Place>();
let returningTo: string | undefined;
let isScrollDue = false;
let current = enter();

history.scrollRestoration = "manual";
route.addEventListener("change", () => {
  const link = href(route.value);
  if (link === current.link) return;
  if (!isScrollDue) current.top = scrollY;
  const known = history.state === VISITED || link === returningTo ? byLink.get(link) : undefined;
  returningTo = undefined;
  isScrollDue = known !== undefined;
  current = enter(known);
});
// The page must not jump under someone who has begun to use it.
for (const event of ["wheel", "touchmove", "keydown", "click"]) {
  addEventListener(event, () => (isScrollDue = false), { passive: true });
}

function enter(place: Place = { link: href(route.value), top: 0, limits: new Map() }): Place {
  history.replaceState(VISITED, "");
  byLink.set(place.link, place);
  lastByPath.set(route.value.path, place);
  return place;
}

/** The attributes of a link that leads back to a view as it was left. */
export function linkBack(view: string) {
  const link = lastByPath.get(parseRoute(view).path)?.link ?? view;
  return { href: link, onClick: () => (returningTo = link) };
}

/** Call this once the whole view is on the screen. It scrolls at most once after each return. */
export function restoreScroll() {
  if (isScrollDue) scrollTo(0, current.top);
  isScrollDue = false;
}

/** How many rows one of the view's lists shows. */
export function useLimit(list: string, initial: number) {
  useCell(route);
  const [, redraw] = useState({});
  function setLimit(limit: number) {
    current.limits.set(list, limit);
    redraw({});
  }
  return [current.limits.get(list) ?? initial, setLimit] as const;
}
