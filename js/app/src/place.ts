// Going back keeps the place: a view's filter, the length of its lists, and how far it was scrolled.
//
// No answer is kept, so a view comes back empty. The page is therefore stretched and scrolled at once, and the rows fill
// it as they are proven. Nothing waits for an answer, so nothing can jump under someone who has begun to read.

import { useState } from "preact/hooks";
import { Cell, useCell } from "./cell";
import { href, parseRoute, type Route, route } from "./route";

interface Place {
  /** The state of its entries in the browser's history, which outlast a reload. */
  id: number;
  view: Route;
  /** The link by which the page was entered, before any filter was changed on it. */
  entrance: Route;
  /** Undefined until it has been left. */
  top?: number;
  limits: Map<string, number>;
}

const byId = new Map<unknown, Place>();
const lastByPath = new Map<string, Place>();
let returningTo: Place | undefined;
let drawn: Place | undefined;

export const place = new Cell(enter(newPlace(route.value, route.value)));

history.scrollRestoration = "manual";
route.addEventListener("change", () => {
  const [view, left] = [route.value, place.value];
  if (shows(left, view)) return;
  if (drawn) drawn.top = scrollY;
  const known = [byId.get(history.state), returningTo].find((other) => other && shows(other, view));
  returningTo = undefined;
  place.set(enter(known ?? newPlace(view, isSamePage(view, left.view) ? left.entrance : view)));
});
// A link to the view that is already shown clears its entry's state, and changes no route.
addEventListener("popstate", () => shows(place.value, parseRoute(location.hash)) && enter(place.value));

function newPlace(view: Route, entrance: Route): Place {
  return { id: Math.random(), view, entrance, limits: new Map() };
}

function enter(entered: Place): Place {
  history.replaceState(entered.id, "");
  byId.set(entered.id, entered);
  if (!entered.view.query.has("network")) lastByPath.set(entered.view.path, entered);
  return entered;
}

const shows = ({ view }: Place, other: Route) => href(view) === href(other);
/** A link that names a network comes from outside the app. */
const isSamePage = (view: Route, last: Route) => view.path === last.path && !view.query.has("network");

/** Call this as soon as the place's view is in the document, before it is painted. */
export function scrollToPlace(next: Place) {
  const { top, view } = next;
  const { style } = document.body;
  // Otherwise the browser would move the page to follow whatever the arriving rows push down.
  style.overflowAnchor = top ? "none" : "";
  style.setProperty("--kept-height", top ? `calc(${top}px + 100vh)` : "auto");
  if (top !== undefined || (drawn && !isSamePage(view, drawn.view))) scrollTo(0, top ?? 0);
  drawn = next;
}

/** The attributes of a link that leads back to a view as it was left. */
export function linkBack(link: string) {
  const last = lastByPath.get(parseRoute(link).path);
  return { href: last ? href(last.view) : link, onClick: () => (returningTo = last) };
}

/** How many rows one of the view's lists shows. */
export function useLimit(list: string, initial: number) {
  const [{ limits }, [, redraw]] = [useCell(place), useState({})];
  function setLimit(limit: number) {
    limits.set(list, limit);
    redraw({});
  }
  return [limits.get(list) ?? initial, setLimit] as const;
}
