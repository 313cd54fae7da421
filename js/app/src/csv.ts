// CSV has no types, so a spreadsheet guesses: it runs `=1+1`, and turns `00123` into 123. Text is written so that it stays text.

import type { Value } from "troth";
import { decimal } from "./money";
import { iso } from "./words";

const MONEY = ["amount", "reversed_amount", "former_amount", "app:former_amount", "budget"];

const STARTS_FORMULA = /^["\s]*[=+\-@＝＋－＠]/;
/** Text that can end neither a string nor a cell, wherever it is split. Excel's strings hold at most 255 characters. */
const FITS_STRING = /^[^"=＝|;\t\r\n]{0,255}$/;
/** Without these, a formula can call no function and reach no other file or program. */
const CAN_ACT = /[=(|![＝（｜！［]/;
/** The letters that a number, a date or a time can hold. */
const VALUE_WORD =
  /^(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?|[ap]m?|[etz])$/i;

export function csvLine(cells: string[]): string {
  return `${cells.map((cell) => (/[",;\t\r\n]/.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell)).join(",")}\r\n`;
}

export function csvCell(column: string, value: Value | undefined): string {
  if (typeof value === "bigint" && MONEY.includes(column)) return decimal(value);
  // A spreadsheet rounds a number to 15 digits, which would make an id another row's.
  if (typeof value === "bigint" && /\d{16}/.test(`${value}`)) return textCell(`${value}`);
  if (value instanceof Date) return iso(value);
  if (typeof value === "string") return textCell(value);
  return String(value ?? "");
}

/** A spreadsheet shows `="00123"` as exactly that text. It shows an apostrophe too, so only a possible formula gets one. */
function textCell(text: string): string {
  if (FITS_STRING.test(text) && (looksLikeValue(text) || /^[+\-@]/.test(text))) return `="${text}"`;
  // A spreadsheet that splits lines on `;` or tabs does not see our quotes, so for it a cell may start inside the text.
  const guarded = text.replace(/[^;\t\r\n]+/g, (piece, offset) => {
    const isProse = offset > 0 && !CAN_ACT.test(piece) && /[\p{L} %]/u.test(piece.trim());
    return STARTS_FORMULA.test(piece) && !isProse ? `'${piece}` : piece;
  });
  const isTakenForNumber = /^\s*\p{Nd}+\s*$/u.test(text);
  return isTakenForNumber || /^[\t\r\n]/.test(guarded) ? `'${guarded}` : guarded;
}

function looksLikeValue(text: string): boolean {
  if (/^\s*(true|false|#n\/a)\s*$/i.test(text)) return true;
  return /\p{Nd}/u.test(text) && (text.match(/\p{L}+/gu) ?? []).every((word) => VALUE_WORD.test(word));
}
