// Connecting to a server takes a round trip, which can pass while the verifier is still loading.

import { connect, type Phone } from "troth";
import { remember } from "./remember";

const STORED = "openhand.server";
const PRECONNECTED_CACHES_MAX = 3;

/** The phone asks first the server that last proved it an answer, or one at random, and then chooses as it always does. */
export async function connectWithHeadStart(network: string): Promise<Phone> {
  const connecting = connect(network);
  const server = preconnect(network);
  const phone = await connecting;
  // This is only a suggestion. A liar can answer truly once, and then hang the page at every later visit.
  if (server !== undefined) phone.suggest(server);
  return phone;
}

export function rememberServer(url?: string) {
  if (url && url !== localStorage.getItem(STORED)) remember(STORED, url);
}

function hint({ url }: { url: string }) {
  const link = { rel: "preconnect", href: url, crossOrigin: "anonymous" };
  document.head.append(Object.assign(document.createElement("link"), link));
}

function preconnect(network: string): number | undefined {
  try {
    const { servers, caches = [], checked } = JSON.parse(network);
    // In an appeal, a handshake from each visitor would cost the servers more than all the queries do.
    if (caches.length) return void caches.slice(0, PRECONNECTED_CACHES_MAX).forEach(hint);
    const urls: string[] = servers.map(({ url }: { url: string }) => url.replace(/\/+$/, ""));
    const last = urls.indexOf(localStorage.getItem(STORED) ?? "");
    // The phone asks those that the publisher found down last, so a connection to one of them would be no head start.
    const up = [...urls.keys()].filter((server) => !checked?.unresponsive?.includes(server));
    const server = up.includes(last) ? last : (up[Math.floor(Math.random() * up.length)] ?? 0);
    hint(servers[server]);
    return server;
  } catch {
    // `connect` will say what is wrong with the file.
    return undefined;
  }
}
