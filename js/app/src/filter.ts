// Which entries a statement shows. It lives in the link, as the text that was typed.

import { type Sql, sql } from "troth";
import { decimal, money, parseMoney } from "./money";
import { DAY_MS, day, iso } from "./words";

/** Anyone can write a link, so too little of it is quoted to pass for a statement of the ledger's. */
const QUOTED_CHARACTERS_MAX = 16;
export const FIELDS = ["kind", "over", "upto", "since", "until", "order"] as const;

export interface Filter {
  kind?: "donation" | "payment";
  /** "More than" and "up to", because a round amount is the upper edge of a subtree in entries_audit. */
  over?: bigint;
  upto?: bigint;
  /** Whole days, both included. */
  since?: Date;
  until?: Date;
  order?: "largest" | "oldest";
}

/** A field that cannot be read is an error. To drop it would answer another question than the link asked. */
export function parseFilter(query: URLSearchParams, hasPayments: boolean): Filter | Error {
  const parsers = {
    kind: (text: string) => ["donation", "payment"].find((kind) => kind === text),
    over: parseMoney,
    upto: parseMoney,
    since: parseDay,
    until: parseDay,
    order: (text: string) => ["largest", "oldest"].find((order) => order === text),
  };
  const filter: Record<string, unknown> = {};
  for (const field of FIELDS) {
    const text = query.get(field);
    if (!text) continue;
    filter[field] = parsers[field](text);
    const hint = parsers[field] === parseMoney ? " Write an amount like 1,250.50." : "";
    const quoted = text.length > QUOTED_CHARACTERS_MAX ? `${text.slice(0, QUOTED_CHARACTERS_MAX)}…` : text;
    if (filter[field] === undefined) return new Error(`The filter “${quoted}” cannot be read.${hint}`);
  }
  return contradictionIn(filter, hasPayments) ?? filter;
}

/** No entry could pass such a filter, so a proof that none does would say nothing about the ledger. */
function contradictionIn({ kind, over, upto, since, until }: Filter, hasPayments: boolean): Error | undefined {
  if (since && until && since > until) {
    return new Error(`The first day, ${day(since)}, is after the last day, ${day(until)}.`);
  }
  if (over !== undefined && upto !== undefined && over >= upto) {
    return new Error(`No amount can be both more than ${money(over)} and up to ${money(upto)}.`);
  }
  if (kind === "payment" && !hasPayments) return new Error("The filter asks for payments, but a gift is never one.");
}

/** In the years 1 to 9998, so that SQL takes the whole of the day. */
export function parseDay(text: string): Date | undefined {
  const date = new Date(`${text}T00:00:00Z`);
  return /^(?!0000|9999)\d{4}-\d\d-\d\d$/.test(text) && iso(date).startsWith(text) ? date : undefined;
}

/**
 * Amounts are compared by size, so that a reversal passes exactly if its entry does. `abs(amount)` would say the same,
 * but its totals cannot come from summaries. Columns are qualified, because a saved file joins `entries` to itself.
 */
export function condition(scope: Sql, { kind, over, upto, since, until }: Filter): Sql {
  const terms = [
    kind && sql`entries.kind = ${kind}`,
    over !== undefined && sql`(entries.amount > ${over} OR entries.amount < ${-over})`,
    upto !== undefined && sql`entries.amount <= ${upto} AND entries.amount >= ${-upto}`,
    since && sql`entries.at >= ${since}`,
    until && sql`entries.at <= ${lastSecondOf(until)}`,
  ];
  return terms.reduce<Sql>((all, term) => (term ? sql`${all} AND ${term}` : all), scope);
}

export const isWithinDates = (at: Date, { since, until }: Filter) =>
  (!since || at >= since) && (!until || at <= lastSecondOf(until));

const lastSecondOf = (date: Date) => new Date(+date + DAY_MS - 1000);

export function ordering({ order }: Filter): Sql {
  const orders = { newest: sql`entries.at DESC`, oldest: sql`entries.at`, largest: sql`entries.amount DESC` };
  return orders[order ?? "newest"];
}

/** An amount may cut through a subtree in every month, so a total over many months can cost megabytes. */
export function isCheapToTotal({ over, upto, since, until }: Filter): boolean {
  return (over === undefined && upto === undefined) || (!!since && !!until && +until - +since < 93 * DAY_MS);
}

export function inWords({ kind, over, upto, since, until, order }: Filter, things: string): string {
  const words = [
    kind ? { donation: "Donations", payment: "Payments" }[kind] : `All ${things}`,
    over !== undefined && `over ${money(over)}`,
    upto !== undefined && `up to ${money(upto)}`,
    since && `from ${day(since)}`,
    until && `to ${day(until)}`,
  ];
  return `${words.filter(Boolean).join(" ")}, ${order ?? "newest"} first`;
}

/** For a file's name, so that some of the rows are never taken for all of them. */
export function inName({ kind, over, upto, since, until }: Filter): string {
  const parts = [
    kind && `${kind}s`,
    over !== undefined && `over-${decimal(over)}`,
    upto !== undefined && `upto-${decimal(upto)}`,
    since && `from-${iso(since).slice(0, 10)}`,
    until && `to-${iso(until).slice(0, 10)}`,
  ];
  return parts.map((part) => (part ? `-${part}` : "")).join("");
}

/** The fields that choose one month. */
export function monthFields(month: number) {
  const text = (date: number) => iso(new Date(date)).slice(0, 10);
  const first = (month: number) => new Date(0).setUTCFullYear(0, month);
  return { since: text(first(month)), until: text(first(month + 1) - DAY_MS) };
}

/** A reversal is never dated before its entry, and passes every other part of a filter that its entry passes. */
export const fromFirstDay = (scope: Sql, filter: Filter) => condition(scope, { ...filter, until: undefined });
