// The processes of one network. Each server has a machine of its own: a folder, an operator's home, and shared memory.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { vi } from "vitest";
import { freePorts, ROOT, run, TROTH, troth } from "../../../testing/troth.js";
import { Publisher } from "./publisher.js";

export const SCHEMA_FILE = join(ROOT, "js/troth/test/features/schema.sql");
/** Long enough for a busy machine. Only a test that fails waits it out. */
export const PATIENCE_MS = 90_000;
/** Four validators that the last release has founded, written to and killed. `golden/record_features.py` recorded them. */
const RELEASED_FOLDERS = join(ROOT, "golden/v3/folders/features.tar.xz");
const MEMORY = process.env.TROTH_MEMORY_DIR ?? (fs.existsSync("/dev/shm") ? "/dev/shm" : tmpdir());

export const until = <T>(check: () => T | Promise<T>) => vi.waitFor(check, { timeout: PATIENCE_MS, interval: 20 });

/** A validator's folder is a candidate until it is added, and a leaver once it is dropped. */
export type Role = "validator" | "candidate" | "leaver" | "mirror";

interface Status {
  ready: boolean;
  height: number | null;
  server: number | null;
}

export class Server {
  readonly folder: string;
  readonly address: string;
  readonly url: string;
  /** Whether it was started, and has not been stopped or paused by the test. */
  isUp = false;
  #process?: ChildProcess;
  readonly #log: string;
  readonly #env: { TROTH_MEMORY_DIR: string; XDG_STATE_HOME: string };

  constructor(
    private readonly cluster: Cluster,
    readonly number: number,
    public role: Role,
    public program: string,
  ) {
    this.folder = join(cluster.net, `${role === "mirror" ? "mirror" : "server"}-${number}`);
    this.address = `127.0.0.1:${cluster.port + number}`;
    this.url = `http://${this.address}`;
    this.#log = join(cluster.dir, `log-${number}`);
    this.#env = {
      TROTH_MEMORY_DIR: join(cluster.memory, `${number}`),
      XDG_STATE_HOME: join(cluster.dir, `operator-${number}`),
    };
    fs.mkdirSync(this.#env.TROTH_MEMORY_DIR);
  }

  toString() {
    return `${this.role} ${this.number}`;
  }

  /** Runs a command on this server's machine. */
  run(...args: string[]) {
    return run(this.program, args, this.#env);
  }

  /** It returns at once, so that other things can happen while the server recovers. */
  start() {
    const mirror = ["mirror", this.folder, ...this.cluster.networkOption, "--listen", this.address];
    const log = fs.openSync(this.#log, "a");
    const args = this.role === "mirror" ? mirror : ["serve", this.folder];
    this.#process = spawn(this.program, args, { env: this.#env, stdio: ["ignore", log, log] });
    fs.closeSync(log);
    this.isUp = true;
  }

  async stop(signal: "SIGKILL" | "SIGTERM" = "SIGKILL") {
    this.isUp = false;
    if (this.#process?.kill(signal)) await once(this.#process, "exit");
  }

  pause(isPaused: boolean) {
    this.#process?.kill(isPaused ? "SIGSTOP" : "SIGCONT");
    this.isUp = !isPaused;
  }

  /** Has it reload, if it is of this release and has started. */
  async hangUp() {
    if (this.program === TROTH && this.isUp && (await this.status())) this.#process?.kill("SIGHUP");
  }

  loseMemory() {
    fs.rmSync(this.#env.TROTH_MEMORY_DIR, { recursive: true });
    fs.mkdirSync(this.#env.TROTH_MEMORY_DIR);
  }

  loseData() {
    fs.rmSync(join(this.folder, "data"), { recursive: true });
  }

  /** All that it has logged, across its restarts. */
  said(): string {
    return fs.existsSync(this.#log) ? fs.readFileSync(this.#log, "utf8") : "";
  }

  async status(): Promise<Status | undefined> {
    const asked = fetch(`${this.url}/v1/status`, { signal: AbortSignal.timeout(10_000) });
    return asked.then((reply) => reply.json()).catch(() => undefined);
  }

  async untilAt(height: number) {
    await until(async () => {
      if (this.#process?.exitCode !== null || this.#process.signalCode) return;
      const status = await this.status();
      const votes = this.role !== "validator" || status?.server !== null;
      if (!(status?.ready && votes && (status.height ?? 0) >= height)) {
        throw new Error(`${this} has not reached height ${height}: ${JSON.stringify(status)}`);
      }
    });
    if (this.#process?.exitCode !== null || this.#process.signalCode) throw new Error(`${this} has exited`);
  }
}

export class Cluster {
  readonly dir = fs.mkdtempSync(join(tmpdir(), "troth-features-"));
  readonly net = join(this.dir, "net");
  readonly networkOption = ["--network", join(this.net, "network.json")];
  readonly memory = fs.mkdtempSync(join(MEMORY, "troth-features-"));
  readonly servers: Server[] = [];
  readonly publisher: Publisher;
  hasNotice = false;

  private constructor(readonly port: number) {
    this.publisher = new Publisher(this.dir, port);
  }

  static async reserve() {
    fs.mkdirSync(MEMORY, { recursive: true });
    const cluster = new Cluster(await freePorts());
    process.once("exit", () => cluster.stop());
    return cluster;
  }

  /** Founds a network and starts it. Returns the SQL that gives PostgreSQL the same tables. */
  async found(validators: number, program = TROTH, lines = "id,words\n"): Promise<string> {
    const founders = Array.from({ length: validators }, () => this.#add("validator", program));
    const file = join(this.dir, "lines.csv");
    fs.writeFileSync(file, lines);
    const addresses = founders.map(({ address }) => address).join();
    const contents = ["--schema", SCHEMA_FILE, "--load", `lines=${file}`, "--verbatim"];
    await run(program, ["cluster", "init", this.net, "--server", addresses, ...contents]);
    await this.#vouchAndStart();
    return fs.readFileSync(SCHEMA_FILE, "utf8");
  }

  /** Starts today's program on the last release's folders. Returns the SQL that gives PostgreSQL the same rows. */
  async resumeReleased(): Promise<string> {
    await run("tar", ["--no-same-owner", "-xJf", RELEASED_FOLDERS, "-C", this.dir]);
    const recorded = JSON.parse(fs.readFileSync(join(this.dir, "expected.json"), "utf8"));
    const founders = [0, 1, 2, 3].map(() => this.#add("validator", TROTH));
    const own = founders.flatMap(({ folder }) => ["network.json", "settings.toml"].map((name) => join(folder, name)));
    for (const file of [join(this.net, "network.json"), ...own]) {
      const move = (_: string, port: string) => `:${Number(port) - recorded.port + this.port}"`;
      fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(/:(\d+)"/g, move));
    }
    await this.#vouchAndStart();
    return recorded.sql;
  }

  /** The folders were made on another machine, so their operators vouch for them. */
  async #vouchAndStart() {
    for (const server of this.servers) await server.run("disk", "vouch", server.folder);
    const folders = [this.net, ...this.servers.map(({ folder }) => folder)];
    await this.publisher.start(folders.map((folder) => join(folder, "network.json")));
    for (const server of this.servers) server.start();
    await this.settle();
  }

  #add(role: Role, program: string) {
    const server = new Server(this, this.servers.length, role, program);
    this.servers.push(server);
    return server;
  }

  /** It has no folder until it starts. */
  newMirror(): Server {
    return this.#add("mirror", TROTH);
  }

  async newCandidate(): Promise<Server> {
    const server = this.#add("candidate", TROTH);
    const key = join(this.dir, `${server.number}.key`);
    await troth("key", "new", key);
    const options = ["--running", ...this.networkOption, "--key", key, "--address", server.address];
    await server.run("cluster", "join", server.folder, ...options);
    return server;
  }

  isUpgraded(): boolean {
    return this.servers.every(({ program }) => program === TROTH);
  }

  withRole(...roles: Role[]): Server[] {
    return this.servers.filter(({ role }) => roles.includes(role));
  }

  /** Waits until every server that is up is ready, and has each block that any has now. Returns that height. */
  async settle(): Promise<number> {
    const up = this.servers.filter(({ isUp }) => isUp);
    const statuses = await Promise.all(up.map((server) => server.status()));
    const height = Math.max(1, ...statuses.map((status) => status?.height ?? 0));
    await Promise.all(up.map((server) => server.untilAt(height)));
    return height;
  }

  async stop() {
    this.publisher.stop();
    await Promise.all(this.servers.map((server) => server.stop()));
    fs.rmSync(this.memory, { recursive: true, force: true });
  }

  /** Call it only after a test that has passed, so that a failure leaves its folders and logs. */
  async remove() {
    await this.stop();
    fs.rmSync(this.dir, { recursive: true });
  }
}
