// The only way in which a view reads the ledger. What it gets comes with the warrants that its stamp shows.

import { useLayoutEffect, useState } from "preact/hooks";
import { type Answer, type AnyRow, type Sql, sql, TrothError, type Warrant } from "troth";
import { Cell, elapsedMs, useCell } from "./from-app";
import { client, noteFailures } from "./network";

export interface Asker {
  signal: AbortSignal;
  /** `asOf` follows a table's name. It holds the statement to the height of the question's first answer. */
  query<Row = AnyRow>(statement: (asOf: Sql) => Sql): Promise<Answer<Row>>;
  /** Adds the warrants of what was read in another way. */
  cite(...warrants: Warrant[]): void;
}

export interface Verified<T> {
  value?: T;
  warrants: Warrant[];
  /** When it was asked for, by `elapsedMs`. */
  askedMs: number;
  isAsking: boolean;
  /** Why the last try failed. An older value may still be there. */
  error?: unknown;
}

const REFRESH_MS = 10_000;

const round = new Cell(0);
/** Has every view ask again. */
export const askAgain = () => round.set(round.value + 1);

/** Asks `question`, and again whenever `subject` changes. It keeps asking while the page is in sight, also after a failure. */
export function useVerified<T>(
  question: (ask: Asker) => Promise<T>,
  subject: string,
  everyMs = REFRESH_MS,
): Verified<T> {
  const blank = { subject, warrants: [], askedMs: 0, isAsking: true };
  const [state, setState] = useState<Verified<T> & { subject: string }>(blank);
  const now = useCell(round);

  useLayoutEffect(() => {
    const stop = new AbortController();
    const update = (change: Partial<Verified<T>>) =>
      stop.signal.aborted || setState((old) => ({ ...(old.subject === subject ? old : blank), ...change }));
    let dueMs = Infinity;
    async function ask() {
      dueMs = Infinity;
      const [askedMs, warrants] = [elapsedMs(), [] as Warrant[]];
      // A member can make an answer take many megabytes, which must not keep the link full.
      const pauseMs = () => Math.max(everyMs, 5 * (elapsedMs() - askedMs));
      try {
        const value = await question(askerOf(warrants, stop.signal));
        update({ value, warrants, askedMs, isAsking: false, error: undefined });
        dueMs = elapsedMs() + pauseMs();
      } catch (error) {
        noteFailures(error);
        const kind = error instanceof TrothError ? error.kind : undefined;
        // The question no longer fits the schema, so nothing would ever replace its last answer.
        update({ isAsking: false, error, ...(kind === "invalid" && { value: undefined }) });
        dueMs = elapsedMs() + (kind === "invalid" ? pauseMs() : everyMs);
      }
    }
    update({ isAsking: true });
    ask();
    const timer = setInterval(() => elapsedMs() >= dueMs && !document.hidden && ask(), 500);
    return () => {
      stop.abort();
      clearInterval(timer);
    };
  }, [subject, now]);

  return state.subject === subject ? state : blank;
}

function askerOf(warrants: Warrant[], signal: AbortSignal): Asker {
  function cite(...more: Warrant[]) {
    more.forEach(noteFailures);
    warrants.push(...more);
  }
  async function query<Row>(statement: (asOf: Sql) => Sql) {
    const asOf = warrants[0] ? asOfHeight(warrants[0].asOf) : sql``;
    const answer = await client.query<Row>(statement(asOf), { signal, cached: false });
    cite(answer.warrant);
    return answer;
  }
  return { signal, query, cite };
}

export const asOfHeight = (height: bigint) => sql`FOR SYSTEM_TIME AS OF HEIGHT ${height}`;
