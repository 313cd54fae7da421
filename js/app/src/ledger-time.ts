// The date by the ledger, because a phone's own clock can be years out.

import { remember } from "./remember";
import { trusted } from "./trust";

/** The time of a proven block, and what this phone's clock said when it arrived. */
interface Reading {
  ledgerMs: number;
  phoneMs: number;
}

let newest: Reading | undefined;

const storageKey = () => `openhand.time.${trusted.phone.network}`;
const reading = (): Reading | null => newest ?? JSON.parse(localStorage.getItem(storageKey()) ?? "null");

export function noteLedgerTime(time: Date) {
  newest = { ledgerMs: +time, phoneMs: Date.now() };
  remember(storageKey(), JSON.stringify(newest));
}

/** The ledger's time when this phone last had a proof of it, if it ever had. */
export function provenTime(): Date | undefined {
  const last = reading();
  return last ? new Date(last.ledgerMs) : undefined;
}

/** The proven time plus what this phone's clock has counted since, in whole seconds. It is only an estimate. */
export function estimatedTime(): Date {
  const last = reading();
  const ms = last ? last.ledgerMs + Math.max(0, Date.now() - last.phoneMs) : Date.now();
  return new Date(ms - (ms % 1000));
}
