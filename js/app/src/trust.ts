// Whom this phone believes. It is one network.json, and only the person who holds the phone can replace it.

import { connect, type Phone, TrothError } from "troth";
import { Cell } from "./cell";
import { connectWithHeadStart } from "./head-start";
import { msInOffice } from "./published";
import { remember } from "./remember";
import { href, type Route } from "./route";

/** Copies of the app in two folders of one host share a storage, and may be for two networks. */
const STORED = `openhand.network ${new URL(".", location.href).pathname}`;
const FILE_BYTES_MAX = 1 << 20;
const BESIDE = new URL("network.json", location.href).href;

/** A network.json that matches its own id. `from` is where it was fetched, if it was. */
export interface Network {
  text: string;
  from?: string;
  phone: Phone;
  /** The id of the network beside the app, if a link passed that one over. */
  insteadOf?: string;
}

/** What a link says of its network. The id vouches for the file, but not for its servers' addresses. */
export interface Invitation {
  id: string;
  from: string;
}

/** Set as the app starts, and always the same network. No view of the ledger is drawn without it. */
export let trusted: Network;

/** Whether this phone has a network that the app failed to start with. No link may then take its place. */
export let hasFailedToStart = false;
let storedAtStart: string | null = null;

/** Set if the file that this phone came from now names another network. */
export const successor = new Cell<Invitation | undefined>(undefined);

/** Set if that file now gives other addresses, which only the phone's holder may accept. */
export const moved = new Cell<Network | undefined>(undefined);

/**
 * A new phone takes the network beside the app without asking: whoever could swap that file could swap the verifier.
 * Any other is only offered.
 */
export async function start(invitation?: Invitation): Promise<void> {
  storedAtStart = localStorage.getItem(STORED);
  if (storedAtStart) {
    const { text, from } = JSON.parse(storedAtStart);
    try {
      // A publisher's newest file says which servers are down. It comes while the verifier loads, and nothing waits for it.
      const newest = String(text).includes('"checked"') ? download(BESIDE).catch(() => undefined) : undefined;
      trusted = { text, from, phone: await connectWithHeadStart(text) };
      newest?.then((file) => file && trusted.phone.hint(file.text)).catch(() => {});
    } catch (error) {
      // A damaged record will never start, so it must be possible to replace it.
      hasFailedToStart = !(error instanceof TrothError && error.kind === "invalid");
      throw error;
    }
  } else {
    const askedAt = Date.now();
    const file = await download(BESIDE).catch(() => undefined);
    // Some hosts answer every unknown path with a page.
    if (!file?.text.trimStart().startsWith("{")) return;
    const network = { text: file.text, from: BESIDE, phone: await connectWithHeadStart(file.text) };
    network.phone.vouch(msInOffice(file.text, file.headers, askedAt) - Math.abs(Date.now() - askedAt));
    if (invitation && invitation.id !== network.phone.network) return;
    if (!localStorage.getItem(STORED)) remember(STORED, record(network));
    trusted = network;
  }
  followOtherTabs();
}

/** Whether another tab has chosen another network since this one started. */
function isReplaced(): boolean {
  const stored = localStorage.getItem(STORED);
  return !!stored && JSON.parse(JSON.parse(stored).text).id !== JSON.parse(trusted.text).id;
}

function followOtherTabs() {
  if (isReplaced()) location.reload();
}
// A page that is frozen, or is in the browser's history, misses the first of these.
for (const event of ["storage", "pageshow", "visibilitychange"]) {
  addEventListener(event, () => trusted && followOtherTabs());
}

let reconnecting: Promise<unknown> | undefined;

/** After the verifier's worker has failed. If this fails too, so does the next request, which tries it again. */
export function reconnect() {
  reconnecting ??= connect(trusted.text)
    .then((phone) => (trusted = { ...trusted, phone }))
    .catch(() => {})
    .finally(() => (reconnecting = undefined));
}

/** Starts the app anew, so that nothing of the old network stays on the screen. */
export function trust(network: Network, view: string) {
  // This tab began with no network, and so gave no warning about the one that another tab has chosen since.
  if (!trusted && localStorage.getItem(STORED) !== storedAtStart) return location.reload();
  localStorage.setItem(STORED, record(network));
  history.replaceState(null, "", view);
  location.reload();
}

/** With no `from`, the file is beside the `app` that the link leads to. */
export function invitationIn({ query }: Route, app = location.href): Invitation | undefined {
  const id = query.get("network")?.toLowerCase();
  return id ? { id, from: query.get("from") || new URL("network.json", app).href } : undefined;
}

export const isWhole = ({ id }: Invitation) => /^[0-9a-f]{64}$/.test(id);

/** Anyone can write a link with the true id and their own servers, so the file beside the app comes first. */
export async function fromInvitation({ id, from }: Invitation): Promise<Network> {
  if (!isWhole({ id, from })) throw new Error("the link has been cut short or altered. Ask for it again");
  const own = await beside();
  if (own?.phone.network === id) return own;
  const network = await open((await download(from)).text, from);
  if (network.phone.network !== id) throw new Error(`the file at ${from} is not the network that the link names`);
  return { ...network, insteadOf: own?.phone.network };
}

export async function fromFile(file: Blob): Promise<Network> {
  return open(await boundedText(file.stream()));
}

/** A link to a view that also works on a phone that has never heard of this network. */
export function link(view: Route): string {
  const { from = BESIDE, phone } = trusted;
  return new URL(href(view, { network: phone.network, from: from === BESIDE ? "" : from }), location.href).href;
}

/** Servers move. Their addresses decide nothing about what is true, but do decide who hears and answers this phone. */
export async function refresh(): Promise<void> {
  if (!trusted?.from) return;
  const [before, { from = BESIDE, phone }, own] = [localStorage.getItem(STORED), trusted, await beside()];
  if (own?.phone.network === phone.network) {
    if (before === localStorage.getItem(STORED) && !isReplaced()) remember(STORED, record(own));
    return;
  }
  const network = await open((await download(from)).text, from);
  if (network.phone.network !== phone.network) successor.set({ id: network.phone.network, from });
  else if (network.phone.servers.join() !== phone.servers.join()) moved.set(network);
}

/** Gives the phone the hint of the newest file, if a publisher keeps that. */
export async function fetchHint(): Promise<void> {
  if (!trusted?.text.includes('"checked"')) return;
  await download(BESIDE)
    .then(({ text }) => trusted.phone.hint(text))
    .catch(() => {});
}

function beside(): Promise<Network | undefined> {
  return download(BESIDE)
    .then(({ text }) => open(text, BESIDE))
    .catch(() => undefined);
}

async function open(text: string, from?: string): Promise<Network> {
  return { text, from, phone: text === trusted?.text ? trusted.phone : await connect(text) };
}

const record = ({ text, from }: Network) => JSON.stringify({ text, from });

async function download(url: string): Promise<{ text: string; headers: Headers }> {
  const options = { cache: "no-cache", credentials: "omit", signal: AbortSignal.timeout(20_000) } as const;
  const response = await fetch(url, options).catch(() => undefined);
  if (!response?.ok || !response.body) throw new Error(`the network's file could not be fetched from ${url}`);
  return { text: await boundedText(response.body), headers: response.headers };
}

async function boundedText(stream: ReadableStream<Uint8Array>): Promise<string> {
  const [reader, decoder] = [stream.getReader(), new TextDecoder()];
  let text = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    text += decoder.decode(part.value, { stream: true });
    if (text.length > FILE_BYTES_MAX) {
      await reader.cancel();
      throw new Error("that is far too large to be a network's file");
    }
  }
  return text;
}
