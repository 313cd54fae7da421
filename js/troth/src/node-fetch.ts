// Node's own `fetch` is not fit for hostile servers. A short reply can make it throw where nothing can catch, and it reads
// interim responses without end. Nor can it be given certificate authorities. So calls go through `node:http` and `node:https`.

import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import tls from "node:tls";

/** What a reply may take apart from its body. It also covers the part of a body that waits to be read. */
const FRAMING_BYTES_MAX = 512 << 10;
/** So many bytes of a body earn one more of framing, since its chunks and TLS records each have some. */
const BODY_BYTES_PER_FRAMING_BYTE = 16;
/** An idle connection is closed before a server would close it. */
const POOL = { keepAlive: true, timeout: 60_000 };
const LOOPBACK = /^((.*\.)?localhost\.?|127\.[\d.]+|0\.0\.0\.0|\[::1\])$/;
/** Clients without roots of their own share these, so that a program which makes many does not keep connections open for each. */
const SHARED_AGENTS = new Map<string, http.Agent>();
/** What each socket has read since its latest request, and no body has accounted for. */
const FRAMING = new WeakMap<Socket, { bytes: number }>();

/** Node heeds `proxyEnv` from versions 22.21 and 24.5. It throws if that is mistyped, so an agent is made only once it is needed. */
function agentFor(url: URL, trust: https.AgentOptions | undefined, own: Map<string, http.Agent>): http.Agent {
  const [isSecure, isDirect] = [url.protocol === "https:", LOOPBACK.test(url.hostname)];
  const [agents, kind] = [isSecure && trust ? own : SHARED_AGENTS, `${isSecure} ${isDirect}`];
  const options = { ...POOL, proxyEnv: isDirect ? undefined : process.env };
  const agent = agents.get(kind) ?? (isSecure ? new https.Agent({ ...options, ...trust }) : new http.Agent(options));
  agents.set(kind, agent);
  return agent;
}

/** Node's errors about a proxy repeat its URL, with the password. */
function throwWithoutPassword(error: Error & { code?: string }): never {
  throw `${error.code}`.startsWith("ERR_PROXY") ? new Error(error.message.replace(/(\w+:\/\/)?\S*@/g, "$1")) : error;
}

/** From version 22.15, Node also tells of the roots that `NODE_EXTRA_CA_CERTS` and `--use-system-ca` add. */
function nodesRoots(): readonly string[] {
  return (tls as { getCACertificates?(): string[] }).getCACertificates?.() ?? tls.rootCertificates;
}

/** Returns as much of `fetch` as a client uses. It trusts Node's authorities and `roots`, which are in PEM. */
export function fetchTrusting(roots: string[]): typeof fetch {
  const trust = roots.length
    ? { secureContext: tls.createSecureContext({ ca: [...nodesRoots(), ...roots] }) }
    : undefined;
  const agents = new Map<string, http.Agent>();
  return (address, init = {}) =>
    new Promise<Response>((resolve, reject) => {
      const [url, headers] = [new URL(String(address)), init.headers as Record<string, string> | undefined];
      const options = {
        method: init.method,
        headers,
        signal: init.signal ?? undefined,
        agent: agentFor(url, trust, agents),
      };
      const request = (url.protocol === "https:" ? https : http).request(url, options);
      const noteBody = boundFraming(request);
      request.on("response", (reply) => {
        try {
          resolve(toResponse(reply, noteBody));
        } catch (error) {
          // A `Response` with a body cannot have a status such as 204 or 999.
          reject(error);
          request.destroy();
        }
      });
      // A reply that switches to another protocol ends with no other event.
      request.on("close", () => reject(new Error("the connection was closed")));
      request.on("error", reject).end(init.body);
    }).catch(throwWithoutPassword);
}

/** Decodes nothing, whatever encoding the reply names. */
function toResponse(reply: http.IncomingMessage, noteBody: (bytes: number) => void): Response {
  const pieces: AsyncIterator<Uint8Array> = reply[Symbol.asyncIterator]();
  const pull = async (stream: ReadableStreamDefaultController) => {
    const { done, value } = await pieces.next();
    if (done) return stream.close();
    noteBody(value.length);
    stream.enqueue(value);
  };
  const headers = Object.entries(reply.headers).map(([name, value]): [string, string] => [name, String(value)]);
  return new Response(new ReadableStream({ pull }), { status: reply.statusCode, headers });
}

/** Counts afresh on the socket that `request` gets. Returns what to call with each piece of the reply's body. */
function boundFraming(request: http.ClientRequest): (bytes: number) => void {
  let framing = { bytes: 0 };
  request.on("socket", (socket) => {
    framing = FRAMING.get(socket) ?? countFraming(socket);
    framing.bytes = 0;
  });
  return (bytes) => {
    framing.bytes = Math.max(0, framing.bytes - bytes - bytes / BODY_BYTES_PER_FRAMING_BYTE);
  };
}

/** Closes `socket` once it has read too much apart from a body. Node goes on reading while it is idle, so that counts too. */
function countFraming(socket: Socket): { bytes: number } {
  const framing = { bytes: 0 };
  let counted = bytesRead(socket);
  const count = () => {
    framing.bytes += bytesRead(socket) - counted;
    counted = bytesRead(socket);
    if (framing.bytes <= FRAMING_BYTES_MAX) return;
    socket.destroy(new Error("its reply has too many bytes apart from its body"));
  };
  FRAMING.set(socket.on("data", count).on("session", count), framing);
  return framing;
}

/** A TLS socket counts only what it has decrypted. The TCP handle under it, which is not public, also counts padding and tickets. */
function bytesRead(socket: Socket & { _handle?: { _parent?: { bytesRead?: number } } }): number {
  return socket._handle?._parent?.bytesRead ?? socket.bytesRead;
}
