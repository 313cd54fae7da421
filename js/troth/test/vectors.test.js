// The vectors in docs/, on the wasm build. crates/testkit/tests/vectors.rs holds the native one to the same files.

import { readFileSync } from "node:fs";
import { describe, expect, test } from "vitest";
import { Verifier } from "./twin/verifier.js";

describe.each(["vectors.json", "vectors-rules-2.json"])("%s", (name) => {
  const file = JSON.parse(readFileSync(new URL(`../../../docs/${name}`, import.meta.url), "utf8"));
  const verifier = new Verifier(file.network);

  function verdict(kind, asked, given) {
    const found = verifier.verdict(kind, asked, given);
    return found.refused ? "refused" : found;
  }

  test("the network is as pinned, and has truths and lies of every kind", () => {
    expect(verdict("network")).toBe(file.network.id);
    for (const cases of [file.cases, file.readings, file.forks]) {
      expect(new Set(cases.map((one) => one.expect === "refused")).size).toBe(2);
    }
  });

  test("the transaction", () => {
    const { signed, id, body } = file.transaction;
    expect(verdict("transaction", "", signed)).toEqual({ id, body });
    expect(verdict("transaction", "", `${signed.slice(0, -128)}${"00".repeat(64)}`)).toBe("refused");
  });

  test.each(file.cases)("the reply: $name", (one) => {
    expect(verdict("reply", one.request, (one.start ?? file.start) + one.rest)).toEqual(one.expect);
  });

  test.each(file.readings)("the time reading: $name", (one) => {
    expect(verdict("reading", one.nonce, one.reading)).toBe(one.expect);
  });

  test.each(file.forks)("the evidence: $name", (one) => {
    expect(verdict("fork", "", one.evidence) === "refused" ? "refused" : "fork").toBe(one.expect);
  });
});
