import { expect, test } from "vitest";

/** Unlike `test.fails`, this accepts no other failure than the bug's. */
export function knownIssue(id: string, name: string, body: () => Promise<void>) {
  test(`${name} (expected to fail)`, () => expect(body()).rejects.toThrow(`${id}:`));
}
