// Fetching the parts of the core in a browser.

import type { RestSource } from "./rest.js";

const REST_TIME_MAX_MS = 20_000;

/** When a download last made progress, by `performance.now`. */
export let progressedAt = 0;

export async function compile(url: URL | string, signal?: AbortSignal): Promise<WebAssembly.Module> {
  const response = await fetch(url, { signal });
  if (!response.ok) throw new Error(`${url} has the status ${response.status}`);
  const write = () => {
    progressedAt = performance.now();
  };
  const copy = response.clone().body;
  copy?.pipeTo(new WritableStream({ write })).catch(() => {});
  // Compiling while it downloads needs the right content type, which not every host gives.
  const canStream = response.headers.get("content-type") === "application/wasm";
  return canStream ? WebAssembly.compileStreaming(response) : WebAssembly.compile(await response.arrayBuffer());
}

/** Only for a worker, which may wait for a download without freezing the page. */
export function restOnDemand(url: string): RestSource {
  return {
    now() {
      const request = new XMLHttpRequest();
      request.open("GET", url, false);
      request.responseType = "arraybuffer";
      request.timeout = REST_TIME_MAX_MS;
      request.send();
      if (request.status !== 200) throw new Error(`${url} has the status ${request.status}`);
      return new WebAssembly.Module(request.response);
    },
    soon: () => compile(url, AbortSignal.timeout(REST_TIME_MAX_MS)),
  };
}
