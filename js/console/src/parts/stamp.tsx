import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { TrothError, type Warrant } from "troth";
import { ago, count, elapsedMs, grouped, Icon, moment, trouble } from "../from-app";
import { askAgain, type Verified } from "../verified";

const CURRENT_MS = 60_000;

/** Says how far the value can be believed, and shows it only once it is verified. */
export function Stamp<T>({ of, children }: { of: Verified<T>; children(value: T): ComponentChildren }) {
  const { value, warrants, askedMs, isAsking, error } = of;
  const again = (
    <button type="button" class="link" onClick={askAgain}>
      Ask again
    </button>
  );
  return (
    <>
      {error !== undefined && !isAsking && (
        <div class="stamp failed" role="alert">
          <Icon name="warning" />
          {error instanceof TrothError && error.kind === "invalid" ? (
            <span class="mistake">{error.message}</span>
          ) : (
            <span>
              <b>{value === undefined ? "Nothing could be verified." : "Not current."}</b> {trouble(error)} {again}
            </span>
          )}
        </div>
      )}
      {value === undefined && isAsking && (
        <div class="stamp waiting" role="status">
          <Icon name="clock" />
          <span>Asking a server for proof…</span>
        </div>
      )}
      {value !== undefined && <Grounds warrants={warrants} askedMs={askedMs} hasFailed={!!error} again={again} />}
      {value !== undefined && <div class={error ? "answer old" : "answer"}>{children(value)}</div>}
    </>
  );
}

function Grounds(props: { warrants: Warrant[]; askedMs: number; hasFailed: boolean; again: ComponentChildren }) {
  const { warrants, askedMs, hasFailed, again } = props;
  const [, tick] = useState({});
  useEffect(() => {
    const timer = setInterval(() => tick({}), 1000);
    return () => clearInterval(timer);
  }, []);
  if (!warrants[0]) return null;
  const oldest = warrants.reduce((a, b) => (b.asOf < a.asOf ? b : a));
  const bytes = warrants.reduce((all, { wireBytes }) => all + wireBytes, 0);
  const erasures = Math.max(...warrants.map((one) => one.erasures));
  const ageMs = elapsedMs() - askedMs;
  return (
    <details class={ageMs < CURRENT_MS && !hasFailed ? "stamp current" : "stamp waiting"}>
      <summary>
        <Icon name="checked" />
        <span>
          <b>Verified in this browser</b> {ago(ageMs)}, as of block {grouped(oldest.asOf)}
          {erasures > 0 && `. It filters, groups or sorts by columns with ${count(erasures, "erased value")}`}
        </span>
      </summary>
      <p>
        This page took no server's word. It checked proofs that this is in the ledger and that nothing is missing. They
        took {(bytes / 1000).toFixed(1)} KB, and {count(oldest.signers.length, "validator")} signed block{" "}
        {grouped(oldest.height)} of {moment(oldest.time)}. {again}
      </p>
    </details>
  );
}
