// One real cluster for all the tests. In liars.json a liar stands in front of every server.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { freePorts, startTroth } from "../../testing/troth.js";

const SCHEMA = `
  CREATE TABLE things (id BIGINT PRIMARY KEY, n BIGINT, at TIMESTAMPTZ, yes BOOLEAN, words TEXT, raw BYTEA);
  CREATE TABLE invoices (id UUID PRIMARY KEY, amount NUMERIC(14, 2), due DATE, code CHAR(3), at TIMESTAMPTZ);
  CREATE TABLE jars (id BIGINT PRIMARY KEY, coins BIGINT NOT NULL CHECK (coins >= 0));
  CREATE TABLE notes (id SERIAL PRIMARY KEY, token UUID UNIQUE DEFAULT gen_random_uuid(), at TIMESTAMPTZ DEFAULT now());
  CREATE TABLE lines (id BIGINT PRIMARY KEY, words TEXT NOT NULL);`;
const LIARS = ["0=omitting", "1=altering", "2=endless", "3=silent"];
/** More than one reply holds. */
export const LINES = 30_000;

export default async function start() {
  const dir = mkdtempSync(join(tmpdir(), "troth-js-"));
  const lines = Array.from({ length: LINES }, (_, id) => `${id},${String(id).repeat(40)}\n`);
  writeFileSync(join(dir, "schema.sql"), SCHEMA);
  writeFileSync(join(dir, "lines.csv"), `id,words\n${lines.join("")}`);
  const contents = ["--schema", join(dir, "schema.sql"), "--load", `lines=${join(dir, "lines.csv")}`];
  const shape = ["--servers", "4", "--port", `${await freePorts()}`, ...LIARS.flatMap((liar) => ["--liar", liar])];
  contents.push("--quota", "39=1", "--quota-per-day", "39=1");
  const cluster = await startTroth(["cluster", "up", join(dir, "net"), ...shape, ...contents], /ready:/);
  process.env.WORLD_DIR = dir;
  return async () => {
    await cluster.stop();
    rmSync(dir, { recursive: true });
  };
}
