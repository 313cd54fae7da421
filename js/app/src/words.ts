// Dates are UTC, as the ledger's months are. They are spelled here because starting Intl is slow on a cheap phone.

import { TrothError } from "troth";
import { grouped } from "./money";

export const DAY_MS = 86_400_000;

const MONTHS = "January February March April May June July August September October November December".split(" ");

/** Months are numbered from January of the year 0. */
export const monthOf = (date: Date) => date.getUTCFullYear() * 12 + date.getUTCMonth();
export const monthName = (month: number) => MONTHS[((month % 12) + 12) % 12] ?? "";
export const monthAndYear = (month: number) => `${monthName(month)} ${Math.floor(month / 12)}`;

/** `2026-03-14T09:30:00Z`. A writer may choose a time that no Date can hold. */
export const iso = (date: Date) => (Number.isNaN(+date) ? "" : date.toISOString().replace(".000Z", "Z"));
export const day = (date: Date) => (iso(date) ? `${date.getUTCDate()} ${monthAndYear(monthOf(date))}` : "No real date");
/** To the second, so that a query `AS OF` the time of a write holds that write. */
export const moment = (date: Date) => `${day(date)}, ${/T(\d\d:\d\d:\d\d)/.exec(iso(date))?.[1] ?? "?"} UTC`;

export function count(number: number | bigint, one: string, many = `${one}s`): string {
  return `${grouped(String(number))} ${Number(number) === 1 ? one : many}`;
}

export function ago(ms: number): string {
  const seconds = Math.max(1, Math.ceil(ms / 1000));
  if (seconds < 120) return `${count(seconds, "second")} ago`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} minutes ago`;
  if (seconds < 172_800) return `${Math.round(seconds / 3600)} hours ago`;
  return `${Math.round(seconds / 86_400)} days ago`;
}

/** A hash or key in groups that two people can read out to each other. */
export const spaced = (hex: string) => hex.replace(/.{8}(?!$)/g, "$& ");

export function trouble(error: unknown): string {
  const failures = error instanceof TrothError ? error.failures : [];
  if (2 * failures.filter(({ otherVersion }) => otherVersion).length > failures.length) {
    // Nothing proves the claim, and liars may be the only servers that failed.
    return "No answer was proven, and some servers say that they run another version. This app may need an update.";
  }
  if (error instanceof TrothError && error.kind === "timeout") {
    return navigator.onLine ? "No server proved an answer in time." : "This phone is offline.";
  }
  if (error instanceof TrothError && error.kind === "refused") return "No server gave an answer that held up.";
  if (error instanceof TrothError && error.kind === "busy") return "The servers are too busy to answer.";
  if (error instanceof TrothError && error.kind === "restarted") {
    const restart = error.message.slice(0, error.message.indexOf(", and later writes"));
    return `This ledger was restored from a backup: ${restart}. Later entries are missing. To follow it, get the new network file from the charities.`;
  }
  // Chromium gives this error no message.
  if (error instanceof Error && error.name === "QuotaExceededError") {
    return "This phone's storage is full. Free some space, and try again.";
  }
  const message = error instanceof Error ? error.message || error.name : String(error);
  return message.replace(/^./, (first) => first.toUpperCase()).replace(/\.?$/, ".");
}
