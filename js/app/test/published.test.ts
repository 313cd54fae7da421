import { expect, test } from "@playwright/test";
import { msInOffice } from "../src/published";

const CHECKED = Date.parse("2027-01-10T12:00:00Z");
const FILE = JSON.stringify({ checked: { at_ms: CHECKED, until_ms: CHECKED + 300_000 } });

const servedAfter = (seconds: number, more = {}) =>
  new Headers({ date: new Date(CHECKED + 1000 * seconds).toUTCString(), ...more });

test("a file that was dated a minute ago holds for the rest of the notice", () => {
  expect(msInOffice(FILE, servedAfter(60), CHECKED)).toBe(238_000);
});

test("an old file holds no longer, whatever the phone's clock says, and neither does one that a cache has kept", () => {
  expect(msInOffice(FILE, servedAfter(299), CHECKED)).toBeLessThan(0);
  expect(msInOffice(FILE, servedAfter(60, { age: "3600" }), CHECKED)).toBeLessThan(0);
});

test("an old file that comes with its old date holds no longer on a phone whose clock is right", () => {
  expect(msInOffice(FILE, servedAfter(0), CHECKED + 299_000)).toBeLessThan(0);
});

test("a file or a host that gives no date vouches for nothing", () => {
  expect(msInOffice("{}", servedAfter(0), CHECKED)).toBeNaN();
  expect(msInOffice(FILE, new Headers(), CHECKED)).toBeNaN();
});
