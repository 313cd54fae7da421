// The controls of `troth demo`, which serves them beside the app. Nothing that they say is believed.

import { Cell } from "./cell";
import { checkAgain } from "./checked";
import { lies } from "./lies";
import { trusted } from "./trust";

/** The charity whose key the demo holds. */
export const DEMO_CHARITY = 7n;

export interface Liar {
  server: number;
  lie: string | null;
  lies: string[];
}

/** Undefined outside the demo. */
export const liar = new Cell<Liar | undefined>(undefined);

export async function findDemo() {
  const found = await (await call("GET", "demo/liar")).json();
  if (Number.isInteger(found.server) && Array.isArray(found.lies)) liar.set(found);
}

export async function setLie(now: Liar, lie: string | null) {
  await call("PUT", "demo/liar", { lie });
  liar.set({ ...now, lie });
  lies.set([]);
  trusted.phone.prefer(now.server);
  // Not every page has a row to hide, and a fund's statement has. A question that began sooner could hear the lie and
  // then be cancelled, so that nobody was told.
  if (lie && !/^#\/(fund|entry)\//.test(location.hash)) location.hash = "#/fund/7";
  else checkAgain();
}

export async function grant(key: string, proof: string) {
  await call("POST", "demo/grant", { key, proof });
  checkAgain();
}

async function call(method: string, path: string, body?: object): Promise<Response> {
  const json = body && { headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  const response = await fetch(path, { method, cache: "no-store", ...json });
  if (!response.ok) throw new Error(`the demo answered ${response.status}`);
  return response;
}
