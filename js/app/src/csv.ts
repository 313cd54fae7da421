import type { Value } from "troth";
import { decimal } from "./money";
import { iso } from "./words";

const MONEY = ["amount", "budget"];

export function csvLine(cells: string[]): string {
  return `${cells.map((cell) => (/[",;\t\r\n]/.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell)).join(",")}\r\n`;
}

export function csvCell(column: string, value: Value | undefined): string {
  if (typeof value === "bigint" && MONEY.includes(column)) return decimal(value);
  if (value instanceof Date) return iso(value);
  // A spreadsheet would run a memo such as `=HYPERLINK(...)`. After an apostrophe it is only text.
  if (typeof value === "string" && /^([\t\r\n]|\s*[=+\-@＝＋－＠])/.test(value)) return `'${value}`;
  return String(value ?? "");
}
