// The core comes in two parts. The rest holds the code that a donor's queries do not run, and shares the first part's
// memory, so the two have one state. `crates/wasm/glue/src/split.rs` makes them.

import { cause } from "./error.js";

/** Where the rest comes from. */
export interface RestSource {
  /** It may block, since the core has reached the missing code in the middle of a call. */
  now(): WebAssembly.Module;
  /** For callers that know beforehand that they need the rest. It need not be there if `now` never waits. */
  soon?(): Promise<WebAssembly.Module>;
}

export class Rest {
  /** How long the core has stood still for the rest. */
  stalledMs = 0;
  /** The first part's exports. */
  first: WebAssembly.Exports = {};
  readonly #source: RestSource;
  #loading: Promise<unknown> | undefined;

  constructor(source: RestSource) {
    this.#source = source;
  }

  /** The core calls this with the number of the missing function. It cannot go on without it, so a failure is a trap. */
  readonly loadNow = (link: number) => {
    const began = performance.now();
    try {
      new WebAssembly.Instance(this.#source.now(), this.#imports());
    } catch (error) {
      throw new WebAssembly.RuntimeError(`cannot load rest.wasm for link ${link}: ${cause(error)}`);
    }
    this.#loading = Promise.resolve();
    this.stalledMs += performance.now() - began;
  };

  /** A failure leaves the core as it was, and the next call tries again. */
  async load(): Promise<void> {
    this.#loading ??= this.#source.soon?.().then((module) => WebAssembly.instantiate(module, this.#imports()));
    await this.#loading?.catch((error) => {
      this.#loading = undefined;
      // Bare fields, like the core's errors, because the class of an error does not survive being posted.
      throw { kind: "timeout", message: `cannot load rest.wasm, which has the code for writes: ${cause(error)}` };
    });
  }

  /** Instantiating the rest with these fills in the first part's links to it. Doing that twice does no harm. */
  #imports(): WebAssembly.Imports {
    const links = new Proxy({}, { get: (_, link) => (this.first.links as WebAssembly.Table).get(Number(link)) });
    return { first: this.first, links };
  }
}
