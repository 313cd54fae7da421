// The only way in which a view reads the ledger. An answer comes with its age, and is asked again while it is in sight.

import { useLayoutEffect, useState } from "preact/hooks";
import type { Sql, Warrant } from "troth";
import { Cell, useCell } from "./cell";
import { elapsedMs } from "./clock";
import { rememberServer } from "./head-start";
import { witness } from "./lies";
import { trusted } from "./trust";

const REFRESH_MS = 15_000;
const RETRY_MS = 3_000;
/** Long enough for one refresh that has to wait out a dead server. */
const CURRENT_MS = 45_000;
/** A page that nobody touches stops spending the phone's data, and so goes out of date. */
const IDLE_S = 300;

export type Ask = <Row>(statement: Sql) => Promise<Row[]>;

export interface Checked<T> {
  answer?: { value: T; warrants: Warrant[]; askedMs: number; epoch: number };
  /** Why the last try failed. An older answer may still be there. */
  error?: unknown;
}

/** An answer from an earlier epoch is not current, however young: the phone may have slept or lost its link since. */
export const epoch = new Cell(0);
export const checkAgain = () => epoch.set(epoch.value + 1);
for (const event of ["online", "offline", "visibilitychange"]) addEventListener(event, checkAgain);

let answered = () => {};
export const firstAnswer = new Promise<void>((resolve) => (answered = resolve));

// Counted in ticks, so that a sleep does not count.
let idleS = 0;
setInterval(() => idleS++, 1000);
for (const event of ["pointerdown", "keydown", "scroll", "visibilitychange", "hashchange"]) {
  addEventListener(event, () => (idleS = 0), { passive: true });
}

/**
 * Asks `question`, and again whenever `subject` or `extent` changes. The answer about another subject is dropped at
 * once. One about the same subject stays until the next has come.
 */
export function useChecked<T>(question: (ask: Ask) => Promise<T>, subject: string, extent?: unknown): Checked<T> {
  const [state, setState] = useState<Checked<T> & { subject: string }>({ subject });
  const now = useCell(epoch);

  useLayoutEffect(() => {
    const stop = new AbortController();
    let dueMs = Infinity;
    async function check() {
      dueMs = Infinity;
      const [askedMs, warrants] = [elapsedMs(), [] as Warrant[]];
      try {
        const value = await question(async <Row>(statement: Sql) => {
          const answer = await witness(trusted.phone.query<Row>(statement, { signal: stop.signal }));
          warrants.push(answer.warrant);
          rememberServer(trusted.phone.servers[answer.warrant.server]);
          return answer.rows;
        });
        if (!stop.signal.aborted) setState({ subject, answer: { value, warrants, askedMs, epoch: now } });
        if (warrants.length) answered();
        dueMs = elapsedMs() + REFRESH_MS;
      } catch (error) {
        if (!stop.signal.aborted) setState((old) => ({ ...(old.subject === subject && old), subject, error }));
        dueMs = elapsedMs() + RETRY_MS;
      }
    }
    if (!document.hidden) check();
    const timer = setInterval(() => elapsedMs() >= dueMs && idleS < IDLE_S && check(), 1000);
    return () => {
      stop.abort();
      clearInterval(timer);
    };
  }, [subject, extent, now]);

  return state.subject === subject ? state : {};
}

/** How far a view made of these parts can be believed: as far as the oldest, and not while one is missing. */
export function judge(parts: Checked<unknown>[]) {
  const answers = parts.flatMap(({ answer }) => (answer?.warrants.length ? [answer] : []));
  const error = parts.find((part) => part.error)?.error;
  // Counted from the asking, since the phone may have slept between accepting an answer and showing it.
  const ages = answers.flatMap(({ warrants, askedMs }) => warrants.map(({ ageMs }) => ageMs + elapsedMs() - askedMs));
  const ageMs = Math.max(...ages);
  const current = !error && ageMs < CURRENT_MS && answers.every((answer) => answer.epoch === epoch.value);
  const fresh = parts.every(({ answer }) => answer) ? "current" : "waiting";
  const status = !answers.length ? (error ? "failed" : "waiting") : current ? fresh : "old";
  return { status, ageMs, error, warrants: answers.flatMap(({ warrants }) => warrants) } as const;
}
