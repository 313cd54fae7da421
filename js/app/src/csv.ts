import type { Value } from "troth";
import { decimal } from "./money";
import { iso } from "./words";

const MONEY = ["amount", "budget"];
/**
 * A spreadsheet would run a memo such as `=HYPERLINK(...)`. After an apostrophe it is only text. One that splits lines
 * on `;` or tabs does not see our quotes, so for it a cell may also start inside a memo.
 */
const FORMULA = /(^|[;\t\r\n])(?=(?:"|[^\S\t\r\n])*[=+\-@＝＋－＠])/g;

export function csvLine(cells: string[]): string {
  return `${cells.map((cell) => (/[",;\t\r\n]/.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell)).join(",")}\r\n`;
}

export function csvCell(column: string, value: Value | undefined): string {
  if (typeof value === "bigint" && MONEY.includes(column)) return decimal(value);
  if (value instanceof Date) return iso(value);
  if (typeof value === "string") return value.replace(FORMULA, "$1'").replace(/^[\t\r\n]/, "'$&");
  return String(value ?? "");
}
