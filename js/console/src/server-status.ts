// What each server says of itself. Nothing proves it.

import { count } from "./from-app";

const WAIT_MS = 3000;
const TEXT_LENGTH_MAX = 64 << 10;

export interface ServerStatus {
  url: string;
  isReady: boolean;
  state: string;
  height?: number;
  version?: string;
}

export async function statusOf(url: string, network: string): Promise<ServerStatus> {
  const said = await fetchStatus(url).catch(() => undefined);
  if (!said) return { url, isReady: false, state: "No answer" };
  if (said.network !== network) return { url, isReady: false, state: "Of another network" };
  const stalledS = Math.floor(Number(said.stalled_ms) / 1000);
  const isReady = said.ready === true;
  return {
    url,
    isReady,
    state: isReady ? "Ready" : stalledS >= 5 ? `No new block for ${count(stalledS, "second")}` : "Not ready",
    height: Number.isSafeInteger(said.height) ? Number(said.height) : undefined,
    version: typeof said.version === "string" ? said.version.slice(0, 20) : undefined,
  };
}

async function fetchStatus(url: string): Promise<Record<string, unknown> | undefined> {
  const response = await fetch(`${url}/v1/status`, { cache: "no-store", signal: AbortSignal.timeout(WAIT_MS) });
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  while (reader && text.length <= TEXT_LENGTH_MAX) {
    const { done, value } = await reader.read();
    if (done) return JSON.parse(text);
    text += value;
  }
  await reader?.cancel();
}
