// If the sample no longer passes, measure/record-sample.ts records another.

import { readFileSync } from "node:fs";
import { expect, onTestFinished, test, vi } from "vitest";
import { loadGuarded } from "../src/trap.js";
import { checkSample, warmingUp } from "../src/warm-up.js";
import { SAMPLE } from "../src/warm-up-sample.js";

const withoutRest = () =>
  loadGuarded(readFileSync(new URL("../core/core_bg.wasm", import.meta.url)), {
    now: () => expect.unreachable("the warm-up needs the second download"),
  });

test("the sample is verified to its end, by the first download alone, also years later", async () => {
  const later = vi.spyOn(Date, "now").mockReturnValue(Date.UTC(2040, 0));
  onTestFinished(() => later.mockRestore());
  const step = await checkSample(await withoutRest());
  expect(step?.warrant?.signers).toHaveLength(3);
  expect(step?.failures).toEqual([]);
});

test("an instance warms up once, after its first call has left, and calls nobody for that", async () => {
  const instance = await withoutRest();
  const { Core } = instance;
  const opened: unknown[] = [];
  instance.Core = new Proxy(Core, {
    construct: (_, args) => Reflect.construct(Core, opened.push(args[0]) ? args : []),
  });
  const real = vi.fn(async () => new Response());
  for (const _ of [0, 1]) await warmingUp(instance, real)("http://server.invalid/v1/query");
  expect(opened).toEqual([]);
  await new Promise((wake) => setTimeout(wake, 500));
  expect(opened).toEqual([SAMPLE.file]);
  expect(real).toHaveBeenCalledTimes(2);
});
