// Node's own `fetch` cannot be given certificate authorities, so a network that names some is reached with `node:https`.

import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { Readable } from "node:stream";
import { createSecureContext, rootCertificates } from "node:tls";

/** Returns as much of `fetch` as a client uses. It trusts the public authorities and `roots`, which are in PEM. */
export function fetchTrusting(roots: string[]): typeof fetch {
  const secureContext = createSecureContext({ ca: [...rootCertificates, ...roots], minVersion: "TLSv1.3" });
  const agent = new Agent({ keepAlive: true, secureContext });
  return async (url, init = {}) => {
    if (!/^https:/i.test(String(url))) return fetch(url, init);
    const reply = await new Promise<IncomingMessage>((resolve, reject) => {
      const options = { agent, method: init.method, signal: init.signal ?? undefined };
      request(String(url), options, resolve).on("error", reject).end(init.body);
    });
    const headers = { "content-length": reply.headers["content-length"] ?? "0" };
    // A hostile status, such as 204 or 999, makes this throw. The caller then aborts the request.
    return new Response(Readable.toWeb(reply) as ReadableStream, { status: reply.statusCode, headers });
  };
}
