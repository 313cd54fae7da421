// Names and values of any schema, as text.

import { type Column, sql, type Value } from "troth";
import { csvCell, iso } from "./from-app";

export const hex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
export const quoted = (name: string) => `"${name.replaceAll('"', '""')}"`;
export const identifier = (name: string) => sql.raw(quoted(name));
export const isNumeric = ({ type }: Column) => type === "integer" || type === "decimal";
export const isEmpty = (value: Value) => value === "" || (value instanceof Uint8Array && value.length === 0);

/** As SQL reads it in quotes. NULL is empty. */
export function textOf(value: Value | undefined): string {
  if (value instanceof Uint8Array) return `\\x${hex(value)}`;
  return value instanceof Date ? iso(value) : String(value ?? "");
}

/** A spreadsheet takes it for a number or a date only if it is one, and loses no digit. */
export function csvValue({ type }: Column, value: Value | undefined): string {
  const isExact = type === "date" || (type === "decimal" && textOf(value).replace(/\D/g, "").length <= 15);
  return isExact ? textOf(value) : csvCell("", value instanceof Uint8Array ? textOf(value) : value);
}

export function size(bytes: bigint): string {
  const power = Math.min(4, Math.max(1, Math.floor((`${bytes}`.length - 1) / 3)));
  return `${(Number(bytes) / 1000 ** power).toLocaleString("en", { maximumFractionDigits: 1 })} ${" KMGT"[power]}B`;
}
