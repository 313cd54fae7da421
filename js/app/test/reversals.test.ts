// No filter, total or saved file hides that an entry was reversed. The expected figures come from plain loops.

import { readFileSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { troth } from "../../testing/troth";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enter, expectChecked, look, saved, test } from "./phone";
import { shown } from "./sample";

interface Original {
  id: number;
  fund: number;
  kind: string;
  amount: number;
  party: number;
  /** Both count from 1 January 2025. */
  day: number;
  reversedOn?: number;
}

function seeded(seed: number) {
  let state = seed;
  return (below: number) => {
    state = (state * 48_271) % 2_147_483_647;
    return state % below;
  };
}

const date = (day: number) => new Date(Date.UTC(2025, 0, 1 + day)).toISOString().slice(0, 10);
const reversalId = (id: number) => id + 10_000;
const draw = seeded(59);
const originals: Original[] = [
  { id: 1, fund: 8, kind: "donation", amount: 5_000_000, party: 42, day: 70, reversedOn: 130 },
  { id: 2, fund: 8, kind: "donation", amount: 50_000, party: 42, day: 71 },
  ...Array.from({ length: 150 }, (_, n) => {
    const [day, kind] = [draw(120), draw(2) ? "donation" : "payment"];
    const reversedOn = draw(3) ? undefined : day + draw(60);
    return { id: 100 + n, fund: 7, kind, amount: 1000 * (1 + draw(20)), party: 1 + draw(2), day, reversedOn };
  }),
  ...Array.from({ length: 520 }, (_, n) => {
    return { id: 1000 + n, fund: 9, kind: "payment", amount: 100, party: 9, day: 0, reversedOn: 40 };
  }),
];

function ledgerRows(isClosed: boolean) {
  return originals.flatMap(({ day, reversedOn, ...rest }) => {
    const at = `${date(day)}T23:59:59Z`;
    const links = (reverses: unknown, reversed_amount: unknown, reversed_at: unknown) =>
      isClosed ? { reverses, reversed_amount, reversed_at } : {};
    const entry = { ...rest, charity: 7, at, memo: `Entry ${rest.id}`, ...links(null, null, null) };
    if (reversedOn === undefined) return [entry];
    const { id, amount } = rest;
    const own = { id: reversalId(id), amount: -amount, at: `${date(reversedOn)}T23:59:59Z` };
    return [entry, { ...entry, ...own, memo: `Reversal of entry ${id}`, ...links(id, amount, at) }];
  });
}

const signed = (cents: number) => (cents < 0 ? "−" : "") + shown(BigInt(Math.abs(cents)));
const total = (rows: Original[], kind: string) =>
  rows.reduce((all, row) => all + (row.kind === kind ? row.amount : 0), 0);
const idsOf = (page: Page, links: string) =>
  page.locator(links).evaluateAll((all) => all.map((link) => Number(link.getAttribute("href")?.split("/")[2])));

for (const isClosed of [true, false]) {
  test.describe(isClosed ? "under closed books" : "without closed books", () => {
    let net: OwnNetwork;
    test.describe.configure({ mode: "default" });
    test.use({ serviceWorkers: "block" });
    test.beforeAll(async () => {
      const tables = { funds: [7, 8, 9].map((id) => ({ id, charity: 7 })), entries: ledgerRows(isClosed) };
      net = await startNetwork(isClosed ? ["schema", "closed-books"] : ["schema"], tables);
    });
    test.afterAll(() => net.stop());

    test("a filter on amounts keeps a gift with its reversal", async ({ page }) => {
      await page.goto(`${net.url}#/gifts?donor=42&over=100`);
      await expect(page.locator(".totals")).toHaveText("2 gifts 1 reversal 500.00 given");
      await page.goto(`${net.url}#/gifts?donor=42&upto=1000`);
      await expect(page.locator(".totals")).toHaveText("1 gift 500.00 given");
    });

    test("an entry that was reversed in a later month is marked, on the screen and in saved files", async ({
      page,
    }) => {
      await page.goto(`${net.url}#/fund/8?since=2025-03-01&until=2025-03-31`);
      await expect(page.locator(".entries li:has(.tag)")).toHaveText([/^Entry 1.*Reversed/]);
      await expect(page.locator(".parted")).toHaveText(/^Later reversals take back 50,000.00 in\..*: 500.00 in\.$/);
      await look(page, "reversed-later");
      await enter(page, "Save");
      const csv = readFileSync(await saved(page, "As CSV"), "utf8");
      const proof = await saved(page, "With its proof");
      for (const text of [csv, await troth("verify", proof, "--network", net.file, "--format", "csv")]) {
        const ends = text.trim().replace(/,.*,/g, " ").split(/\r?\n/);
        expect(ends).toEqual(["id reversed_by", "2 ", `1 ${reversalId(1)}`]);
      }
    });

    test("an entry's page shows its reversal to a donor", async ({ page }) => {
      await page.goto(`${net.url}#/entry/1`);
      await expect(page.getByRole("link", { name: "Reversed by an entry dated 11 May 2025" })).toBeVisible();
    });

    test("very many reversals are paired with their entries on request", async ({ page }) => {
      await page.goto(`${net.url}#/fund/9?until=2025-01-31`);
      await enter(page, "Count each with its entry");
      await expect(page.locator(".parted b")).toHaveText("0.00 out");
    });

    test("the chart counts each reversal in its entry's month", async ({ page }) => {
      const bar = (month: string) => page.getByRole("link", { name: new RegExp(`^${month}\\w* 2025:`) });
      await page.goto(`${net.url}#/fund/7`);
      for (const [n, month] of ["Jan", "Feb", "Mar", "Apr", "May"].entries()) {
        const own = originals.filter(({ fund, day }) => fund === 7 && date(day).startsWith(`2025-0${n + 1}`));
        const standing = own.filter(({ reversedOn }) => reversedOn === undefined);
        const figures = `: ${signed(total(standing, "donation"))} in, ${signed(total(standing, "payment"))} out`;
        await expect(bar(month)).toHaveAttribute("aria-label", new RegExp(`${figures}$`));
      }
      await page.goto(`${net.url}#/fund/9`);
      await enter(page, "Move each to its entry's month");
      await expect(bar("Jan")).toHaveAttribute("aria-label", / 0.00 out$/);
    });

    test("totals and marks are right under random filters, from the first download alone", async ({
      page,
      context,
    }) => {
      await context.route(/\/rest[\w-]*\.wasm$/, (route) => route.abort());
      const draw = seeded(131);
      for (let turn = 0; turn < 24; turn++) {
        const donor = draw(2) ? 1 + draw(2) : 0;
        const kind = donor ? "donation" : ["", "donation", "payment"][draw(3)];
        const [over, since] = [draw(2) * 10 * draw(12), draw(2) * draw(90)];
        const [upto, until] = [draw(2) * (over + 10 * (1 + draw(10))), draw(2) * (since + 1 + draw(80))];
        const fields = { donor, kind, over, upto, since: since && date(since), until: until && date(until) };
        const query = Object.entries(fields).flatMap(([name, value]) => (value ? `${name}=${value}` : []));
        const view = `${donor ? "gifts" : "fund/7"}?${query.join("&")}`;

        const matching = originals
          .filter((row) => row.fund === 7 && (!donor || row.party === donor) && (!kind || row.kind === kind))
          .filter(({ amount }) => amount > 100 * over && (!upto || amount <= 100 * upto));
        const isWithin = (day?: number) => day !== undefined && day >= since && (!until || day <= until);
        const entries = matching.filter(({ day }) => isWithin(day));
        const reversals = matching.filter(({ reversedOn }) => isWithin(reversedOn));
        const kinds = ["donation", "payment"].filter((kind) =>
          [...entries, ...reversals].some((row) => row.kind === kind),
        );
        const figures = (cents: (kind: string) => number) =>
          kinds.map((kind) => `${signed(cents(kind))} ${donor ? "given" : kind === "donation" ? "in" : "out"}`);

        await page.goto("about:blank");
        await page.goto(`${net.url}#/${view}`);
        await expectChecked(page);
        if (await page.getByRole("button", { name: "Add these up" }).count()) await enter(page, "Add these up");
        const booked = figures((kind) => total(entries, kind) - total(reversals, kind));
        await expect(page.locator(".totals span:has(b)"), view).toHaveText(booked);
        const standing = entries.filter(({ reversedOn }) => reversedOn === undefined);
        const isParted = matching.some(
          (row) => row.reversedOn !== undefined && isWithin(row.day) !== isWithin(row.reversedOn),
        );
        const together = figures((kind) => total(standing, kind)).join(" and ");
        await expect(page.locator(".parted b"), view).toHaveText(isParted ? [together] : []);
        const isReversed = (id: number) => originals.some((row) => row.id === id && row.reversedOn !== undefined);
        expect(await idsOf(page, ".entries a:has(.tag)"), view).toEqual(
          (await idsOf(page, ".entries a")).filter(isReversed),
        );
      }
    });
  });
}
