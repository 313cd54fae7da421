import { expect, test } from "@playwright/test";
import { money, parseMoney } from "../src/money";

test("an amount is read as people write it, or not at all", () => {
  const read = {
    "0.07": 7n,
    ".50": 50n,
    "1 250": 125_000n,
    "1\u202f250,5": 125_050n,
    "1.250,50": 125_050n,
    "12": 1200n,
    "12.5": 1250n,
    "12,5": 1250n,
    "1,250": 125_000n,
    " 1,250,000.50 ": 125_000_050n,
    "12,34,567": 123_456_700n,
    "1,23,45,678.9": 1_234_567_890n,
    "١٬٢٥٠٫٥٠": 125_050n,
    "۱۹۰": 19_000n,
    "१,२३,४५६": 12_345_600n,
    "２５．００": 2500n,
    "𝟡𝟘": 9000n,
  };
  for (const [text, cents] of Object.entries(read)) expect(parseMoney(text), text).toBe(cents);
  for (const text of [
    "",
    "-1",
    ".",
    "12 50",
    "1 250,500",
    "1.250",
    "0,250",
    "1,25,0",
    "12,34,56",
    "12,34,567,89",
    "1,23,4567",
    "5²",
    "1e3",
    "0x10",
    "1.25,50",
    "1.250,500",
    "92233720368547758.08",
  ]) {
    expect(parseMoney(text), text).toBeUndefined();
  }
  expect([0n, -5n, 2n ** 63n - 1n].map(money)).toEqual(["0.00", "−0.05", "92,233,720,368,547,758.07"]);
});
