// A fund's and a charity's greatest payees and typical gift, on a network with summaries.sql and under constant writes.

import { expect } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { expectChecked, look, test } from "./phone";
import { HOSTILE, shown, sum } from "./sample";

const funds = [
  { id: 1, charity: 1, name: "Clean Water" },
  { id: 2, charity: 1, name: "Winter Shelter" },
  { id: 3, charity: 3, name: "New Appeal" },
  { id: 4, charity: 4, name: "Busy Appeal" },
];
const entries = Array.from({ length: 30_000 }, (_, n) => ({
  id: n,
  charity: 1,
  fund: n % 5 ? 1 : 2,
  kind: n % 3 ? "donation" : "payment",
  amount: BigInt(n % 97 ? 100 + ((n * 7919) % (n % 5 ? 9000 : 20_000)) : -500),
  at: new Date(Date.UTC(2026, 0, 1) + n * 300_000).toISOString().replace(".000", ""),
  party: (n * n) % 211,
}));

function expected(own: typeof entries) {
  const gifts = own.filter(({ kind, amount }) => kind === "donation" && amount > 0n).map(({ amount }) => amount);
  const payments = own.filter(({ kind, party }) => kind === "payment" && party !== 0);
  const payees = [...new Set(payments.map(({ party }) => party))]
    .map((party) => ({ party, paid: sum(payments.filter((payment) => payment.party === party)) }))
    .sort((a, b) => Number(b.paid - a.paid) || a.party - b.party);
  return { median: gifts.sort((a, b) => Number(a - b))[Math.ceil(gifts.length / 2) - 1] ?? 0n, payees };
}

let network: OwnNetwork;
test.describe.configure({ mode: "serial" });
test.beforeAll(async () => {
  const named = expected(entries).payees.slice(0, 3);
  const payees = named.map(({ party }, n) => ({
    charity: 1,
    id: party,
    name: ["Tents Ltd", HOSTILE.slice(0, 100), "Agua"][n],
  }));
  network = await startNetwork(["schema", "names", "views", "summaries"], { funds, entries, payees });
});
test.afterAll(() => network.stop());

for (const [of, own] of [
  ["fund", entries.filter(({ fund }) => fund === 1)],
  ["charity", entries],
] as const) {
  test(`a ${of}'s greatest payees and typical gift take a small proof while others write`, async ({ page }) => {
    let isWriting = true;
    const writing = (async () => {
      for (let id = of === "fund" ? 1e6 : 2e6; isWriting; id++) {
        const values = `${id}, 4, 4, 'donation', 5, '2026-05-01'`;
        await network.sql(`INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (${values})`, 4);
      }
    })();
    await page.goto(`${network.url}#/${of}/1`);
    await expectChecked(page);
    const sizes: Promise<number>[] = [];
    page.context().on("response", (reply) => {
      if (reply.url().includes("/v1/query")) sizes.push(reply.body().then(({ length }) => length, Number));
    });
    await page.getByRole("link", { name: "Typical gift and greatest payees" }).click();
    const { median, payees } = expected(own);
    await expect(page.locator(".balance dd")).toHaveText(shown(median));
    await expectChecked(page);
    await expect(page.locator(".payees .amount")).toHaveText(payees.slice(0, 10).map(({ paid }) => shown(paid)));
    await expect(page.locator(".payees")).toContainText("Tents Ltd");
    await expect(page.locator("#injected")).toHaveCount(0);
    isWriting = false;
    await writing;
    const bytes = (await Promise.all(sizes)).reduce((all, size) => all + (size || 0), 0);
    expect(bytes).toBeGreaterThan(1_000);
    expect(bytes).toBeLessThan(100_000);
    await look(page, `summary-of-${of}`);
  });
}

test("a network without summaries.sql is not read row by row unless the donor asks", async ({ page }) => {
  const payments = entries.map((entry) => ({ ...entry, kind: "payment", memo: "x".repeat(100) }));
  const plain = await startNetwork(["schema"], { funds, entries: payments });
  try {
    await page.goto(`${plain.url}#/charity-summary/1`);
    await page.getByRole("button", { name: "Download them anyway" }).click();
    await expect(page.locator(".payees .amount").first()).toHaveText(shown(expected(payments).payees[0]?.paid ?? 0n));
  } finally {
    await plain.stop();
  }
});

test("a fund without entries says so", async ({ page }) => {
  await page.goto(`${network.url}#/fund-summary/3`);
  await expect(page.locator(".balance dd")).toHaveText("None yet");
  await expect(page.getByText("No payment of this fund names a payee.")).toBeVisible();
});
