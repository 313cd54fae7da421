// An HTTP cache that a test can look into. It keeps each reply that it may for a second.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";

interface Reply {
  status: number;
  headers: Record<string, string>;
  body: Buffer;
}

export type TestCache = Awaited<ReturnType<typeof startCache>>;

export async function startCache(origin: string, keptMs = 1000) {
  const kept = new Map<string, Reply & { until: number }>();
  async function answer(method: string, target: string, sent: Buffer<ArrayBuffer>): Promise<Reply> {
    cache.requests.push(`${method} ${target}`);
    const hit = kept.get(target);
    if (hit && method === "GET" && performance.now() < hit.until) {
      cache.hits++;
      return hit;
    }
    const response = await fetch(cache.origin + target, { method, body: method === "POST" ? sent : undefined });
    const body = Buffer.from(await response.arrayBuffer());
    const reply = { status: response.status, headers: Object.fromEntries(response.headers), body };
    const mayKeep = reply.headers["cache-control"]?.startsWith("public");
    if (mayKeep) kept.set(target, { ...reply, until: performance.now() + keptMs });
    return reply;
  }
  const server = createServer((request, response) => {
    buffer(request)
      .then((sent) => answer(request.method ?? "", request.url ?? "", Buffer.from(sent)))
      .then(({ status, headers, body }) => response.writeHead(status, headers).end(body))
      .catch(() => response.writeHead(502).end());
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const cache = {
    url,
    origin,
    requests: [] as string[],
    hits: 0,
    kept,
    stop: () => server.close().closeAllConnections(),
    /** Returns the text of `network` with this cache listed. */
    listedIn: (network: string, publicColumns: string[]) =>
      JSON.stringify({ ...JSON.parse(network), caches: [{ url, public_columns: publicColumns }] }),
  };
  return cache;
}
