// A slow link, as TCP proxies that share one bandwidth. Chromium's own throttling charges nothing for a new connection.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";

const PACKET_BYTES = 1460;

export function slowLink(roundTripMs: number, bitsPerSecond: number) {
  const freeAt = { up: 0, down: 0 };
  const sockets: Socket[] = [];
  const counted = { up: 0, down: 0 };

  function carry(from: Socket, to: Socket, way: "up" | "down", notBefore: number) {
    // Two chains of promises, since bare timers may fire out of order.
    let [queue, arrivals] = [Promise.resolve(), Promise.resolve()];
    let last = notBefore;
    const deliver = (bytes: number, act: () => void) => {
      // Only what is already leaving takes the link's time, so that a handshake holds up no other connection.
      const leaves = async () => {
        await until(last);
        freeAt[way] = Math.max(freeAt[way], performance.now() - 2) + (bytes * 8000) / bitsPerSecond;
        last = freeAt[way];
        counted[way] += bytes;
        const arrival = last + roundTripMs / 2;
        arrivals = arrivals.then(() => until(arrival)).then(act);
      };
      queue = queue.then(leaves);
    };
    from.on("data", (data: Buffer) => {
      for (let n = 0; n < data.length; n += PACKET_BYTES) {
        const packet = data.subarray(n, n + PACKET_BYTES);
        deliver(packet.length, () => to.write(packet));
      }
    });
    from.on("end", () => deliver(PACKET_BYTES, () => to.end()));
    from.on("error", () => to.destroy());
  }

  /** Gives the address that reaches `url` over the link. */
  async function through(url: string): Promise<string> {
    const proxy = createServer({ noDelay: true, allowHalfOpen: true }, (near) => {
      const far = connect({ host: "127.0.0.1", port: Number(new URL(url).port), noDelay: true, allowHalfOpen: true });
      sockets.push(near, far);
      carry(near, far, "up", performance.now() + roundTripMs);
      carry(far, near, "down", 0);
    });
    await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
    return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  }
  function hangUp() {
    for (const socket of sockets.splice(0)) socket.destroy();
  }
  return { through, hangUp, counted };
}

async function until(time: number) {
  if (time > performance.now()) await new Promise((resolve) => setTimeout(resolve, time - performance.now()));
}
