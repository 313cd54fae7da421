// The only way in which a view reads the ledger. An answer comes with its age, and is asked again while it is in sight.

import { useLayoutEffect, useState } from "preact/hooks";
import {
  type Answer,
  type LastKnown,
  type PageOptions,
  type Progress,
  type Sql,
  sql,
  TrothError,
  type Warrant,
} from "troth";
import { unprefixed } from "./aliases";
import { Cell, useCell } from "./cell";
import { elapsedMs } from "./clock";
import { VERSIONS_PER_BLOCK } from "./cutoffs";
import { readingMarks } from "./erasure";
import { rememberServer } from "./head-start";
import { noteLedgerTime } from "./ledger-time";
import { witness } from "./lies";
import { trusted } from "./trust";

const REFRESH_MS = 15_000;
const REFRESH_IN_HALT_MS = 10_000;
const RETRY_MS = 3_000;
/** Long enough for one refresh that has to wait out a dead server. */
const CURRENT_MS = 45_000;
/** A page that nobody touches stops spending the phone's data, and so goes out of date. */
const IDLE_S = 300;

/** `asOf` goes after a table's name. It holds each statement of a question to the height of the first. */
export type AskAsOf = <Row>(statement: (asOf: Sql) => Sql) => Promise<Row[]>;

export interface Ask extends AskAsOf {
  /**
   * For `FOR SYSTEM_TIME ALL`, which leaves no place for `asOf`. The statement must itself leave out what happened after
   * `last`, the last version of the question's height. It cannot be a question's first.
   */
  history<Row>(statement: (last: bigint) => Sql): Promise<Row[]>;
  /** That same `last`. */
  lastVersion(): Promise<bigint>;
}

/** It may `show` what it has so far, so that a view need not stay empty until all of it has come. */
export type Question<T> = (ask: Ask, show: (part: T) => void) => Promise<T>;

/** Why to believe the rows of one statement. Those of the last known state have no age, and are never current. */
export type Grounds = Warrant | LastKnown["lastKnown"];
export const isWarrant = (grounds: Grounds): grounds is Warrant => "ageMs" in grounds;

export interface Checked<T> {
  /** All of it is about the height of its first warrant. */
  answer?: { value: T; warrants: Grounds[]; askedMs: number; epoch: number; extent: unknown };
  /** Whether some of the answer is still missing. */
  isPartial?: boolean;
  /** Why the last try failed. An older answer may still be there. */
  error?: unknown;
  /** Set while a statement that takes several replies is on its way. */
  progress?: Progress;
}

/** An answer from an earlier epoch is not current, however young: the phone may have slept or lost its link since. */
export const epoch = new Cell(0);
export const checkAgain = () => epoch.set(epoch.value + 1);
for (const event of ["online", "offline", "visibilitychange"]) addEventListener(event, checkAgain);

let answered = () => {};
export const firstAnswer = new Promise<void>((resolve) => (answered = resolve));

// Counted in ticks, so that a sleep does not count.
let idleS = 0;
export const isIdle = () => idleS >= IDLE_S;
setInterval(() => idleS++, 1000);
for (const event of ["pointerdown", "keydown", "scroll", "visibilitychange", "hashchange"]) {
  addEventListener(event, () => (idleS = 0), { passive: true });
}

/**
 * Asks `question`, and again whenever `subject` or `extent` changes. The answer about another subject is dropped at
 * once. One about the same subject stays until the next has come. A view asks one question, so that it shows one height.
 * No statement of a question that `isPrivate` goes to a cache. One that `needsPresent` takes no last known state.
 */
export function useChecked<T>(
  question: Question<T>,
  subject: string,
  extent?: unknown,
  isPrivate = false,
  needsPresent = false,
): Checked<T> {
  const [state, setState] = useState<Checked<T> & { subject: string }>({ subject });
  const now = useCell(epoch);

  useLayoutEffect(() => {
    const stop = new AbortController();
    let dueMs = Infinity;
    async function check() {
      dueMs = Infinity;
      const [askedMs, warrants] = [elapsedMs(), [] as Grounds[]];
      const answerOf = (value: T) => ({ value, warrants: [...warrants], askedMs, epoch: now, extent });
      let [part, isOver] = [undefined as Checked<T>["answer"], false];
      const update = (change: (old: Checked<T>) => Checked<T>) => {
        if (stop.signal.aborted || isOver) return;
        setState((old) => ({ ...change(old.subject === subject ? old : {}), subject }));
      };
      function show(value: T) {
        const answer = answerOf(value);
        part = answer;
        update((old) => (old.answer && old.answer.askedMs !== askedMs ? old : { ...old, answer, isPartial: true }));
      }
      try {
        const onProgress = (progress: Progress) => update((old) => ({ ...old, progress }));
        const options = { signal: stop.signal, onProgress, cached: isPrivate ? false : undefined };
        const answer = answerOf(await question(atOneHeight(warrants, options, !needsPresent), show));
        update(() => ({ answer }));
        if (warrants.length) answered();
        dueMs = elapsedMs() + (warrants.every(isWarrant) ? REFRESH_MS : REFRESH_IN_HALT_MS);
      } catch (error) {
        // Where one statement keeps failing, a part of what was asked is worth more than an answer to something else.
        const answer = part;
        update((old) =>
          answer && (old.isPartial || old.answer?.extent !== extent)
            ? { answer, isPartial: true, error }
            : { ...old, error, progress: undefined },
        );
        isOver = true;
        // Asking again would spend the phone's data on the same refusal.
        const isTooCostly = error instanceof TrothError && error.message.includes("this client's budget");
        dueMs = isTooCostly ? Infinity : elapsedMs() + RETRY_MS;
      }
    }
    if (!document.hidden) check();
    const timer = setInterval(() => elapsedMs() >= dueMs && !isIdle() && check(), 1000);
    return () => {
      stop.abort();
      clearInterval(timer);
    };
  }, [subject, extent, now]);

  return state.subject === subject ? state : {};
}

/** For what staff act on, such as whether a key is authorised. It never shows the last known state. */
export const usePresent = <T>(question: Question<T>, subject: string, extent?: unknown) =>
  useChecked(question, subject, extent, false, true);

/** The first statement is about the present. The others wait for it, and are about its height. */
export function atOneHeight(warrants: Grounds[], options: PageOptions, takesLastKnown = false): Ask {
  let first: Promise<Grounds> | undefined;
  async function read<Row>(statement: () => Sql) {
    const method = !takesLastKnown ? "query" : warrants.every(isWarrant) ? "queryOrLastKnown" : "lastKnown";
    const answer = await readingMarks(() =>
      witness<Answer<Row> | LastKnown<Row>>(trusted.phone[method]<Row>(statement(), options)),
    );
    return { rows: unprefixed(answer.rows), warrant: "warrant" in answer ? answer.warrant : answer.lastKnown };
  }
  async function query<Row>(statement: (asOf: Sql) => Sql, height?: bigint) {
    const asOf = height === undefined ? sql`` : sql`FOR SYSTEM_TIME AS OF HEIGHT ${height}`;
    const answer = await read<Row>(() => statement(asOf));
    if (answer.warrant.asOf !== (height ?? answer.warrant.asOf)) throw new Error("this view's parts are of two blocks");
    warrants.push(answer.warrant);
    if (height === undefined && isWarrant(answer.warrant)) noteLedgerTime(answer.warrant.time);
    rememberServer(trusted.phone.servers[answer.warrant.server]);
    return answer;
  }
  async function lastVersion() {
    if (!first) throw new Error("a question cannot begin with its history");
    return ((await first).asOf + 1n) * VERSIONS_PER_BLOCK - 1n;
  }
  async function history<Row>(statement: (last: bigint) => Sql) {
    const last = await lastVersion();
    const answer = await read<Row>(() => statement(last));
    if (answer.warrant.asOf < last / VERSIONS_PER_BLOCK)
      throw new Error("this view's history is older than its figures");
    warrants.push(answer.warrant);
    return answer.rows;
  }
  async function ask<Row>(statement: (asOf: Sql) => Sql) {
    if (first) return (await query<Row>(statement, (await first).asOf)).rows;
    const asking = query<Row>(statement);
    first = asking.then(({ warrant }) => warrant);
    await first;
    return (await asking).rows;
  }
  return Object.assign(ask, { history, lastVersion });
}

/** How far a view can be believed: as far as its oldest warrant, and not while a part is missing. */
export function judge({ answer, isPartial, error }: Checked<unknown>) {
  if (!answer?.warrants.length) return { status: error ? "failed" : "waiting", ageMs: 0, error, warrants: [] } as const;
  const [warrants, { askedMs }] = [answer.warrants.filter(isWarrant), answer];
  if (warrants.length < answer.warrants.length) {
    return { status: "last-known", ageMs: 0, error, warrants: [], time: answer.warrants[0]?.time } as const;
  }
  // Counted from the asking, since the phone may have slept between accepting an answer and showing it.
  const ageMs = Math.max(...warrants.map(({ ageMs }) => ageMs)) + elapsedMs() - askedMs;
  const isCurrent = !error && ageMs < CURRENT_MS && answer.epoch === epoch.value;
  return { status: !isCurrent ? "old" : isPartial ? "waiting" : "current", ageMs, error, warrants } as const;
}
