// The bare verifier of crates/wasm/src/verdict.rs.

import { loadCore } from "./core.js";
import { fromHex, shown, toHex } from "./shown.js";

const { Core, memory } = await loadCore();

const SHOW = {
  header: (signers) => signers,
  receipt: ([version = null]) => shown(version),
  reading: ([latest]) => Number(latest),
  fork: ([words]) => words,
  transaction: ([id, body]) => ({ id, body }),
  reply: ([asOf, ...pieces]) => ({
    as_of: Number(asOf),
    pieces: pieces.map(([rows, groups, end]) => ({
      rows: shown(rows),
      groups: groups.map(([key, count, tallies]) => [shown(key), Number(count), shown(tallies)]),
      end: end ? toHex(end) : null,
    })),
  }),
};

export class Verifier {
  static memory = memory;
  #network;
  #core;

  constructor(network) {
    this.#network = network;
  }

  /** What is made of `given` in answer to `asked`, which are in hex, or else `{ refused }`. A trap is thrown. */
  verdict(kind, asked, given) {
    try {
      this.#core ??= new Core(this.#network, { random() {} }, 1);
      if (kind === "network") return this.#core.network;
      return SHOW[kind](this.#core.verdict(kind, fromHex(asked), fromHex(given)));
    } catch (thrown) {
      if (thrown instanceof Error) throw thrown;
      return { refused: thrown.message };
    }
  }
}
