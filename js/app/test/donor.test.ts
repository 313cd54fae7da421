import { readFileSync, writeFileSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { troth } from "../../testing/troth";
import { expectChecked, file, look, press, saved, site, sql, stamp, test } from "./phone";
import { entries, HOSTILE, LONG_NAME, shown, sum } from "./sample";

const ofFund = (fund: number, kind: string) => entries.filter((entry) => entry.fund === fund && entry.kind === kind);
const inMarch = ({ at }: { at: string }) => at.startsWith("2026-03");
const newestFirst = (rows: typeof entries) => rows.toSorted((a, b) => b.at.localeCompare(a.at)).map(({ id }) => id);
const listed = (page: Page) => () =>
  page
    .locator(".entries a")
    .evaluateAll((links) => links.map((link) => Number(link.getAttribute("href")?.split("/")[2])));

test("a donor browses to a fund, and asks for its payments over 1,000 last March", async ({ page, browser }) => {
  const balance = shown(sum(ofFund(7, "donation")) - sum(ofFund(7, "payment")));
  await page.goto(`${site}/app/`);
  await expect(page.getByRole("link", { name: "Flood Relief" })).toContainText(balance);
  await expectChecked(page);
  await look(page, "funds");
  await page.getByRole("searchbox").fill("flood");
  await press(page, "Find");
  await expect(page.locator(".rows li")).toHaveCount(1);

  await page.getByRole("link", { name: "Charities" }).click();
  await expect(page.getByRole("link", { name: "Charity 1 2 funds" })).toBeVisible();
  await look(page, "charities");
  await page.getByRole("link", { name: "Charity 7 " }).click();
  await expect(page.getByRole("link", { name: "Flood Relief" })).toContainText(balance);
  await look(page, "charity");
  await page.getByRole("link", { name: "Flood Relief" }).click();
  await expect(page.locator(".balance")).toContainText(balance);
  await look(page, "fund");
  await stamp(page).locator("summary").click();
  await expect(stamp(page)).toContainText(/\d{4}, \d\d:\d\d:\d\d UTC.*signed by 3 servers/);
  await look(page, "grounds");
  await stamp(page).locator("summary").click();

  await press(page, "Earlier months");
  await expect(page.getByRole("link", { name: "January 2025" })).toBeVisible();
  await press(page, "Later months");
  const [received, paid] = ["donation", "payment"].map((kind) => shown(sum(ofFund(7, kind).filter(inMarch))));
  await page.getByRole("link", { name: `March 2026: ${received} in, ${paid} out` }).click();
  await expect(page.locator(".legend")).toHaveText(`In ${received} Out ${paid}`);
  await page.getByText("These months as a table").click();
  await expect(page.getByRole("row", { name: `March 2026 ${received} ${paid}` })).toBeVisible();
  await look(page, "month");
  await press(page, "Filter");
  await page.getByLabel("Payments").check();
  await page.getByLabel("More than").fill("a lot");
  await press(page, "Apply");
  await expect(page.getByRole("dialog")).toContainText("cannot be read");
  await page.getByLabel("More than").fill("1,000");
  await look(page, "filter");
  await press(page, "Apply");

  const wanted = ofFund(7, "payment").filter((entry) => inMarch(entry) && entry.amount > 100_000n);
  await expect.poll(listed(page)).toEqual(newestFirst(wanted));
  await expect(page.locator(".totals")).toHaveText(`${wanted.length} entries ${shown(sum(wanted))} out`);
  await expectChecked(page);
  await page.getByRole("heading", { name: "Statement" }).evaluate((heading) => heading.scrollIntoView());
  await look(page, "statement");

  await page.reload();
  await expect.poll(listed(page)).toEqual(newestFirst(wanted));
  await expectChecked(page);

  await press(page, "Share");
  await expect(page.locator(".qr path")).toHaveAttribute("d", /M/);
  await look(page, "share");
  const friend = await browser.newPage();
  await friend.goto(await page.getByRole("textbox", { name: "Link" }).inputValue());
  await expect.poll(listed(friend)).toEqual(newestFirst(wanted));
  await friend.close();
});

test("a saved answer has every row that passes the filter, and `troth verify` accepts its proof", async ({ page }) => {
  const wanted = ofFund(7, "payment").filter(({ amount }) => amount > 50_000n && amount <= 200_000n);
  await page.goto(`${site}/app/#/fund/7?kind=payment&over=500&upto=2000`);
  await expect.poll(listed(page)).toEqual(newestFirst(wanted).slice(0, 25));
  await press(page, "Show more");
  await expect.poll(listed(page)).toEqual(newestFirst(wanted).slice(0, 50));
  await press(page, "Add these up");
  await expect(page.locator(".totals")).toContainText(shown(sum(wanted)));

  const ids = (csv: string) => csv.trim().split("\n").slice(1).map(Number.parseFloat);
  await press(page, "Save");
  expect(ids(readFileSync(await saved(page, "As CSV"), "utf8"))).toEqual(newestFirst(wanted));
  const proof = await saved(page, "With its proof");
  await look(page, "save");
  const verify = () => troth("verify", proof, "--network", file("net/network.json"), "--format", "csv");
  expect(ids(await verify())).toEqual(newestFirst(wanted));
  writeFileSync(proof, readFileSync(proof, "utf8").replace('"50000"', '"40000"'));
  await expect(verify()).rejects.toMatchObject({ code: 5 });
});

test("a donor finds their own gifts, and the phone remembers whose they are", async ({ page }) => {
  const wanted = entries.filter(({ party }) => party === 5);
  await page.goto(`${site}/app/#/gifts`);
  await expect(page.getByLabel("Donor number")).toBeVisible();
  await look(page, "gifts-empty");
  await page.getByLabel("Donor number").fill("5");
  await page.keyboard.press("Enter");
  await expect(page.locator(".totals")).toHaveText(`${wanted.length} gifts ${shown(sum(wanted))} given`);
  await expect(page.locator(".entries", { hasText: "Clean Water" }).first()).toBeVisible();
  await look(page, "gifts");
  await page.goto(`${site}/app/`);
  await page.getByRole("link", { name: "My gifts" }).click();
  await expect.poll(listed(page)).toEqual(newestFirst(wanted).slice(0, 25));
  await expectChecked(page);
});

test("a row's history shows each change and who made it", async ({ page }) => {
  await sql("INSERT INTO entries VALUES (3001, 10, 10, 'payment', 125000, '2026-03-14', 31, 0, 0, 'Blankets')", 10);
  await sql("UPDATE entries SET amount = 120000 WHERE id = 3001", 10);
  await page.goto(`${site}/app/#/fund/10`);
  await expectChecked(page);
  await page.getByRole("link", { name: "Blankets" }).click();
  const versions = page.locator(".timeline li");
  await expect(versions).toHaveText([/^Changed.*by charity 10Amount1,200.00 was 1,250.00$/, /^Recorded.*1,250.00/]);
  await expectChecked(page);
  await look(page, "entry");

  await sql("DELETE FROM entries WHERE id = 3001", 10);
  await page.reload();
  await expect(versions).toHaveText([/^Deleted/, /^Changed/, /^Recorded/]);
  await expect(page.locator(".figure")).toHaveCount(0);
  await look(page, "entry-deleted");
  await page.goto(`${site}/app/#/fund-history/10`);
  await expect(versions).toHaveText([/When the network was founded.*Appeal 10/]);
  await look(page, "fund-history");
  await page.goto(`${site}/app/#/entry/999999`);
  await expect(page.getByText("never held a row")).toBeVisible();
});

test("the ledger's text is never markup or a formula, and its money is exact", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/2`);
  await expect(page.getByRole("heading", { level: 1 })).toHaveText("<i id=injected>Winter</i> Shelter");
  await expect(page.locator(".entries .memo").nth(1)).toHaveText(HOSTILE);
  await expect(page.locator(".entries .amount")).toHaveText(["−25.50", "+90,071,992,547,409.93", "+500,000.00"]);
  await expect(page.locator("#injected, img")).toHaveCount(0);
  await page.locator(".aside").scrollIntoViewIfNeeded();
  await look(page, "hostile");

  await press(page, "Save");
  const lines = readFileSync(await saved(page, "As CSV"), "utf8").split("\r\n");
  expect(lines.slice(0, 3)).toEqual([
    "\ufeffid,charity,fund,kind,amount,at,party,category,country,memo",
    "2005,1,2,donation,-25.50,2026-03-02T00:00:00Z,0,0,0,Reversal of a gift",
    `2004,1,2,donation,90071992547409.93,2026-03-01T00:00:00Z,0,0,0,"'${HOSTILE.replaceAll('"', '""')}"`,
  ]);
  await page.goto(`${site}/app/#/entry/2004`);
  await expect(page.getByText(HOSTILE)).toBeVisible();
  await expect(page.locator("#injected, img")).toHaveCount(0);
  await look(page, "hostile-entry");
});

test("a link that cannot be read shows no rows", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/7?since=2026-02-30`);
  await expect(page.getByText("cannot be read")).toBeVisible();
  await expect(page.locator(".entries")).toHaveCount(0);
  await page.goto(`${site}/app/#/fund/99`);
  await expect(page.getByText("There is no fund with this number")).toBeVisible();
  await page.goto(`${site}/app/#/fund/99999999999999999999`);
  await expect(page.getByRole("heading", { name: "No such page" })).toBeVisible();
});

test("the keyboard alone reaches a fund, a month and the filter", async ({ page }) => {
  async function tabTo(role: "link" | "button", name: string) {
    const target = page.getByRole(role, { name });
    await expect(target).toBeVisible();
    for (let n = 0; n < 40 && !(await target.evaluate((it) => it === document.activeElement)); n++) {
      await page.keyboard.press("Tab");
    }
    await expect(target).toBeFocused();
    await page.keyboard.press("Enter");
  }
  await page.goto(`${site}/app/`);
  await tabTo("link", "Flood Relief");
  await expect(page.getByRole("heading", { name: "Flood Relief" })).toBeFocused();
  await tabTo("link", "March 2026:");
  await expect(page.getByText("from 1 March 2026 to 31 March 2026")).toBeVisible();
  await tabTo("button", "Filter");
  await expect(page.getByRole("dialog")).toBeVisible();
  await page.keyboard.press("Escape");
  await expect(page.getByRole("button", { name: "Filter" })).toBeFocused();
});

test("a fund's name can neither fill the screen nor pass for another charity's", async ({ page }) => {
  await sql(`INSERT INTO funds VALUES (-1, 28, 'Clean Water', 0), (-2, 28, '${LONG_NAME}', 0)`, 28);
  const gift = (id: number, fund: number) => `(${id}, 28, ${fund}, 'donation', 100, '2026-03-14', 77, 0, 0, 'Gift')`;
  await sql(`INSERT INTO entries VALUES ${gift(3004, -1)}, ${gift(3005, -2)}`, 28);
  await page.goto(`${site}/app/`);
  await expect(page.locator(".rows li").first()).toContainText("Clean Water Fund 1 · Charity 1");

  await page.goto(`${site}/app/#/gifts?donor=77`);
  const line = (text: string) => page.locator(".entries li", { hasText: text });
  await expect(line("Clean Water")).toContainText("Fund -1 · Charity 28");
  expect((await line("Fund -2 · Charity 28").boundingBox())?.height).toBeLessThan(140);
  await look(page, "long-name-gifts");

  await page.goto(`${site}/app/#/fund/-2`);
  await expectChecked(page);
  await expect(page.getByText("Fund -2 · Charity 28")).toBeInViewport();
  await expect(page.locator(".balance")).toBeInViewport({ ratio: 1 });
  await expect(stamp(page)).toBeInViewport({ ratio: 1 });
  await look(page, "long-name");
});

test("the first and last days that a filter takes are answered, and others are not read", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/2?since=0001-01-01&until=9998-12-31`);
  await expect(page.locator(".entries li")).toHaveCount(3);
  for (const filter of ["until=9999-12-31", "since=0000-01-01"]) {
    await page.goto(`${site}/app/#/fund/2?${filter}`);
    await expect(page.getByText(`${filter.slice(6)}” cannot be read`)).toBeVisible();
    await expectChecked(page);
  }
});

test("a saved file is named for its filter and its block", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/7?kind=payment&over=1,000&upto=2000&since=2026-03-01&until=2026-03-31`);
  await press(page, "Save");
  const name = "openhand-fund-7-payments-over-1000.00-upto-2000.00-from-2026-03-01-to-2026-03-31-block-N";
  for (const [button, ending] of Object.entries({ "As CSV": "csv", "With its proof": "proof" })) {
    const [download] = await Promise.all([page.waitForEvent("download"), press(page, button)]);
    expect(download.suggestedFilename().replace(/block-[1-9]\d*/, "block-N")).toBe(`${name}.${ending}`);
  }
});
