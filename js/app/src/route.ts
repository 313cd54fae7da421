// A view is all in the link's fragment: any static host can serve the app, and none learns what is looked at.

import { Cell } from "./cell";

export interface Route {
  path: string;
  query: URLSearchParams;
}

export const route = new Cell(parseRoute(location.hash));
addEventListener("hashchange", () => route.set(parseRoute(location.hash)));

export function parseRoute(fragment: string): Route {
  const [, path, query] = /^#?([^?]*)\??(.*)$/.exec(fragment) ?? [];
  return { path: path || "/", query: new URLSearchParams(query) };
}

/** The link to a view, with some of its parameters changed. An empty one is left out. */
export function href({ path, query }: Route, changes: Record<string, string> = {}): string {
  const all = Object.entries({ ...Object.fromEntries(query), ...changes });
  const text = new URLSearchParams(all.filter(([, value]) => value)).toString();
  return `#${path}${text && "?"}${text}`;
}
