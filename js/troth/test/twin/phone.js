// The very module that ships, on a host whose clocks, chance and servers are a test's. src/host.ts is the real one.

import { unpack } from "../../dist/rows.js";
import { loadCore } from "./core.js";
import { fromHex, shown, toHex } from "./shown.js";

const { Core, memory } = await loadCore();

/** `select` and `reply` each run it until it calls a server or ends, and say which. */
export class Phone {
  static memory = memory;
  #core;
  #wall = 0;
  #steady = 0;
  #stored;
  /** Calls that the test has yet to answer. */
  #calls = [];
  #sleeps = new Set();
  #ending;

  constructor(network, servers, timeoutMs, maxAgeMs, strict, seed, maxProofBytes) {
    const host = {
      wall: () => this.#wall,
      steady: () => this.#steady,
      random: (bytes) => bytes.set(seed),
      sleep: (ms) => this.#sleep(ms),
      call: (server, _learnt, target, body) =>
        target.startsWith("/v1/epochs") ? noProofs() : this.#call(server, body),
      update: (change) => ({ next: async () => this.#store(change(this.#stored)), cancel() {} }),
      keepExperience() {},
    };
    this.#core = new Core(network, host, servers, timeoutMs, maxAgeMs, strict, undefined, maxProofBytes);
  }

  prefer(server) {
    this.#core.prefer(server);
  }

  set(wall, steady, stored) {
    [this.#wall, this.#steady, this.#stored] = [wall, steady, fromHex(stored)];
  }

  stored() {
    return toHex(this.#stored);
  }

  select(sql) {
    this.#ending = undefined;
    this.#read(sql).then((ending) => {
      this.#ending = ending;
    });
    return this.#run();
  }

  reply(afterMs, body) {
    this.#pass(afterMs);
    this.#calls.shift().answer(body === null ? [400, 0, 0] : [200, 0, 0, fromHex(body)]);
    return this.#run();
  }

  async #read(sql) {
    let [reading, rows] = [undefined, []];
    try {
      reading = await this.#core.read(sql, [], new Promise(() => {}));
      const positions = reading.columns().map((_, n) => `${n}`);
      for (;;) {
        const page = await reading.next(false, new Promise(() => {}));
        rows = rows.concat(shown(unpack(page.rows, positions).map(Object.values)));
        if (page.warrant) return rows;
      }
    } catch (thrown) {
      if (thrown instanceof Error) throw thrown;
      return thrown.evidence ? JSON.parse(thrown.evidence) : { error: thrown.message };
    } finally {
      reading?.free();
    }
  }

  /** Time passes only when the phone has nothing to do but sleep. */
  async #run() {
    for (;;) {
      await new Promise(setImmediate);
      if (this.#ending) return this.#ending;
      if (this.#calls.length > 0) return this.#calls[0].said;
      const [first] = [...this.#sleeps].sort((a, b) => a.until - b.until);
      this.#pass(Math.max(0, first.until - this.#steady));
      first.cancel();
    }
  }

  #pass(ms) {
    this.#wall += ms;
    this.#steady += ms;
  }

  #sleep(ms) {
    const [woken, wake] = promised();
    const cancel = () => wake(this.#sleeps.delete(sleep));
    const sleep = { until: this.#steady + Math.ceil(ms), next: () => woken, cancel };
    this.#sleeps.add(sleep);
    return sleep;
  }

  #call(server, body) {
    const [parts, answer] = promised();
    const call = { said: { call: server, body: toHex(body) }, answer };
    this.#calls.push(call);
    const cancel = () => {
      this.#calls = this.#calls.filter((other) => other !== call);
      answer([]);
    };
    return { next: async () => (await parts).shift(), cancel };
  }

  #store(changed) {
    this.#stored = changed ?? this.#stored;
  }
}

/** A survey learns nothing, so that the phone judges the test's replies by what the native client knows. */
function noProofs() {
  const parts = [200, 0, 0];
  return { next: async () => parts.shift(), cancel() {} };
}

function promised() {
  let resolve;
  const promise = new Promise((settle) => {
    resolve = settle;
  });
  return [promise, resolve];
}
