// A publisher, added to the network as docs/deploying.md says. It attests nothing until the members have set a notice.

import { type ChildProcess, spawn } from "node:child_process";
import * as fs from "node:fs";
import { join } from "node:path";
import { TROTH, troth } from "../../../testing/troth.js";

/** The last of a cluster's ports for clients. */
const PORT_OFFSET = 49;

export class Publisher {
  readonly #file: string;
  readonly #key: string;
  readonly #log: string;
  readonly #address: string;
  #process?: ChildProcess;

  constructor(dir: string, firstPort: number) {
    this.#file = join(dir, "published.json");
    this.#key = join(dir, "publisher.key");
    this.#log = join(dir, "log-publisher");
    this.#address = `127.0.0.1:${firstPort + PORT_OFFSET}`;
  }

  /** Names it in each of these copies of `network.json`, and starts it on a copy of the first. */
  async start(files: string[]) {
    const publishers = [{ key: (await troth("key", "new", this.#key)).trim(), url: `http://${this.#address}` }];
    for (const file of files) {
      fs.writeFileSync(file, JSON.stringify({ ...JSON.parse(fs.readFileSync(file, "utf8")), publishers }));
    }
    fs.copyFileSync(files[0] ?? "", this.#file);
    const log = fs.openSync(this.#log, "a");
    const args = ["cluster", "publish", this.#file, "--key", this.#key, "--listen", this.#address];
    this.#process = spawn(TROTH, args, { stdio: ["ignore", log, log] });
    fs.closeSync(log);
  }

  /** Its file's proofs of epochs, and until when it says that the committee which they lead to cannot retire. */
  published(): { epochs?: string; checked?: { until_ms: number; unresponsive?: number[] } } {
    return JSON.parse(fs.readFileSync(this.#file, "utf8"));
  }

  stop() {
    this.#process?.kill("SIGKILL");
  }
}
