// The rows that the tests' network is founded with. Tests work out what to expect from these, by plain loops.

export const HOSTILE = `=1+1,"<img src=x onerror=alert(1)><b id="injected">\u202e${"W".repeat(300)}`;
export const LONG_NAME = `✓ Checked on this phone 2 seconds ago ${"Balance 1,000,000.00 ".repeat(40)}`;

const appeal = (id: number, charity = id) => ({ id, charity, name: `Appeal ${id}` });

/**
 * Each test that writes has an appeal of its own, whose charity has the same number. A cluster has only 40 charities,
 * so charity 39 also owns the funds after 39. Tests that never get an entry saved share charity 37.
 */
export const funds = [
  { id: 1, charity: 1, name: "Clean Water" },
  { id: 2, charity: 1, name: "<i id=injected>Winter</i> Shelter" },
  ...[3, 4, 5, 6].map((id) => appeal(id)),
  { id: 7, charity: 7, name: "Flood Relief" },
  ...Array.from({ length: 32 }, (_, n) => appeal(8 + n)),
  ...[50, 51, 52, 53, 54, 55].map((id) => appeal(id, 39)),
];

const MEMOS = ["Tents for a camp", "Fuel", "Rice for the hill villages", "Water pumps", "Wages", "Freight, à Maputo"];
const START = Date.UTC(2025, 0, 1);

export const entries = [
  ...funds.map(({ id }) => row(id, id, "donation", 50_000_000n, START, 0, "Grant that opens the fund")),
  // One each ten hours for 18 months, so that some fall on either side of a month's edge.
  ...Array.from({ length: 1300 }, (_, n) => {
    const [at, cents] = [START + n * 36_000_000, BigInt((n * 7919) % 20_000)];
    return n % 3
      ? row(100 + n, n % 7 ? 7 : 1, "donation", 500n + 9n * cents, at, 1 + (n % 20), "Monthly gift")
      : row(100 + n, 7, "payment", 100n + 13n * cents, at, 900, MEMOS[(n / 3) % MEMOS.length] ?? "");
  }),
  row(2001, 7, "payment", 100_000n, Date.UTC(2026, 2, 15), 900, "Exactly at the threshold"),
  row(2002, 7, "payment", 100_001n, Date.UTC(2026, 2, 31, 23, 59, 59), 900, "The last second of March"),
  row(2003, 7, "payment", 100_001n, Date.UTC(2026, 3, 1), 900, "The first second of April"),
  row(2004, 2, "donation", 2n ** 53n + 1n, Date.UTC(2026, 2, 1), 0, HOSTILE),
  row(2005, 2, "donation", -2_550n, Date.UTC(2026, 2, 2), 0, "Reversal of a gift"),
];

function row(id: number, fund: number, kind: string, amount: bigint, at: number, party: number, memo: string) {
  const charity = funds.find((other) => other.id === fund)?.charity;
  return { id, charity, fund, kind, amount, at: new Date(at).toISOString().replace(".000", ""), party, memo };
}

export function asCsv(rows: object[]): string {
  const quoted = (cell: unknown) => (cell === null ? "" : `"${String(cell).replaceAll('"', '""')}"`);
  const line = (cells: unknown[]) => `${cells.map(quoted).join(",")}\n`;
  return line(Object.keys(rows[0] ?? {})) + rows.map((row) => line(Object.values(row))).join("");
}

/** Written apart from the app's own, which it checks. */
export function shown(cents: bigint): string {
  return `${(cents / 100n).toLocaleString("en")}.${String(cents % 100n).padStart(2, "0")}`;
}

export const sum = (rows: { amount: bigint }[]) => rows.reduce((all, { amount }) => all + amount, 0n);
