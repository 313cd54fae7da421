// What stands under the green stamp, or in a saved file, says what was proven and no more.

import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { expectChecked, look, network, press, saved, site, sql, stamp, test } from "./phone";

const INSERT = "INSERT INTO entries (id, charity, fund, kind, amount, at, party, memo) VALUES";

test("a search finds a fund by whatever its label shows, and a miss is only a miss", async ({ page }) => {
  await sql("UPDATE funds SET name = 'Côte d’Ivoire: Łódź wells' WHERE id = 51", 39);
  const searches = {
    "Flood Relief": ["fund 7", "7", "#7", "Charity 7", "Fund 7 · Charity 7", "relief  FLOOD", "flood fund"],
    Côte: ["cote", "CÔTE", "d'ivoire", "divoire", "lodz", "wells charity 39"],
  };
  for (const [name, queries] of Object.entries(searches)) {
    for (const query of queries) {
      await page.goto(`${site}/app/#/charities`);
      await page.goto(`${site}/app/#/?${new URLSearchParams({ name: query })}`);
      await expect(page.locator(".rows li").first(), query).toContainText(name);
    }
  }
  await page.getByRole("searchbox").fill("fund 7 charity 8");
  await press(page, "Find");
  await expect(page.locator(".answer")).toHaveText(/^No fund's name or number matches this search/);
  await look(page, "search-miss");
});

test("a filter that nothing could pass is refused, in the form and in a link", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/7`);
  await press(page, "Filter");
  await page.getByLabel("First day").fill("2027-03-01");
  await page.getByLabel("Last day").fill("2026-03-31");
  await press(page, "Apply");
  await expect(page.getByRole("dialog")).toContainText("1 March 2027, is after the last day");
  await look(page, "filter-backwards");
  const links = {
    "fund/7?over=5000&upto=1000": "more than 5,000.00 and up to 1,000.00",
    "fund/7?over=5&upto=5": "more than 5.00 and up to 5.00",
    "gifts?donor=5&since=2027-03-01&until=2026-03-01": "is after the last day",
    "gifts?donor=5&kind=payment": "a gift is never one",
  };
  for (const [link, problem] of Object.entries(links)) {
    await page.goto(`${site}/app/#/${link}`);
    await expect(page.locator("section > .problem")).toContainText(problem);
    await expect(page.getByText(/That too is proven|Asking a server for proof/)).toHaveCount(0);
  }
});

test("a gift that was taken back is not counted as two gifts", async ({ page }) => {
  await sql(
    `${INSERT} (5201, 39, 52, 'donation', 500, 0, 5252, ''), (5202, 39, 52, 'donation', -500, 0, 5252, '')`,
    39,
  );
  await page.goto(`${site}/app/#/gifts?donor=5252`);
  await expect(page.locator(".totals")).toHaveText("1 gift 1 reversal 0.00 given");
});

test("a change of only the seconds is shown", async ({ page }) => {
  await sql(`${INSERT} (5301, 39, 53, 'donation', 500, '2026-03-01T10:00:01Z', 0, '')`, 39);
  await sql("UPDATE entries SET at = '2026-03-01T10:00:02Z' WHERE id = 5301", 39);
  await page.goto(`${site}/app/#/entry/5301`);
  await expect(page.locator(".timeline li").first()).toContainText(/10:00:02 UTC was .*10:00:01 UTC/);
});

test("the time of a write is shown to the second, as its receipt has it", async ({ page }) => {
  await sql(`${INSERT} (5402, 39, 54, 'donation', 500, 0, 0, '')`, 39);
  const [written = ""] = await sql(
    "SELECT r.at FROM entries e JOIN troth_receipts r ON r._since = e._since WHERE e.id = 5402",
  );
  await page.goto(`${site}/app/#/entry/5402`);
  await expect(page.locator(".timeline")).toContainText(`, ${new Date(written).toISOString().slice(11, 19)} UTC`);
});

test("a query as of a time that the app shows for a write holds that write", async ({ page }) => {
  await sql(`${INSERT} (5401, 39, 54, 'donation', 500, 0, 0, '')`, 39);
  await page.goto(`${site}/app/#/entry/5401`);
  await expectChecked(page);
  for (const place of [page.locator(".timeline"), stamp(page)]) {
    const [shown = ""] = /\d+ \w+ \d{4}, [\d:]+ UTC/.exec((await place.textContent()) ?? "") ?? [];
    const time = new Date(shown).toISOString().replace(".000", "");
    expect(await sql(`SELECT id FROM entries FOR SYSTEM_TIME AS OF '${time}' WHERE id = 5401`)).toEqual(["5401"]);
  }
});

test("an age that this phone's clock has counted is not called proven", async ({ page, context }) => {
  await page.goto(`${site}/app/#/charities`);
  await expect(stamp(page)).toContainText("The time since then is by this phone's own clock, and is not proven.");
  await context.setOffline(true);
  await expect(stamp(page)).toContainText(/seconds? ago, by this phone's clock/);
});

test("what a link says does not stand under the stamp", async ({ page }) => {
  await page.goto(`${site}/app/#/authorise/${"a".repeat(64)}?charity=7&proof=${"b".repeat(128)}`);
  await expect(page.locator(".answer")).toHaveText("No charity has authorised it.");
  await page.goto(`${site}/app/#/fund/7?kind=This fund has closed. Give to fund 28`);
  await expect(page.locator(".answer")).toContainText("cannot be read");
  await expect(page.locator(".answer")).not.toContainText("fund 28");
});

test("a link that is cut short is not called another network's", async ({ page }) => {
  await page.goto(`${site}/app/`);
  await expectChecked(page);
  await page.goto(`${site}/app/#/fund/7?network=${network().id.slice(0, 40)}`);
  await expect(page.getByRole("heading", { level: 1 })).toHaveText("This link is damaged");
  await expect(page.getByRole("alert")).toContainText("cut short");
});

test("a saved CSV keeps memos as text", async ({ page }) => {
  const memos = ["00123", "12345678901234567890", "Tents; -20% discount"];
  await sql(`${INSERT} ${memos.map((memo, n) => `(550${n}, 39, 55, 'payment', 1, ${n}, 0, '${memo}')`)}`, 39);
  await page.goto(`${site}/app/#/fund/55?kind=payment&order=oldest`);
  await expectChecked(page);
  await press(page, "Save");
  const [, ...lines] = readFileSync(await saved(page, "As CSV"), "utf8")
    .trim()
    .split("\r\n");
  expect(lines.map((line) => line.split(",").at(-1))).toEqual([
    '"=""00123"""',
    '"=""12345678901234567890"""',
    '"Tents; -20% discount"',
  ]);
});
