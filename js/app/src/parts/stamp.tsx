import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { Progress, Warrant } from "troth";
import { useCell } from "../cell";
import { type Checked, checkAgain, epoch, isIdle, judge } from "../checked";
import { grouped } from "../money";
import { ago, count, moment, trouble } from "../words";
import { Icon } from "./icon";

/** Says how far what is inside it can be believed. It stays in sight however far the page is scrolled. */
export function Stamp({ of, children }: { of: Checked<unknown>; children: ComponentChildren }) {
  useCell(epoch);
  const [, tick] = useState({});
  useEffect(() => {
    const timer = setInterval(() => tick({}), 1000);
    return () => clearInterval(timer);
  }, []);

  const { status, ageMs, error, warrants, time = new Date(Number.NaN) } = judge(of);
  const why = !navigator.onLine ? "This phone is offline." : error ? trouble(error) : "";
  const whyOld = why || (isIdle() ? "Checking has paused to save data, as nobody is using this page." : "");
  const spoken = {
    waiting: why || "Asking a server.",
    current: "Checked on this phone.",
    old: `Not current. ${whyOld}`,
    "last-known": `The ledger as of ${moment(time)}. Later entries may be missing.`,
    failed: `Nothing could be checked. ${why}`,
  }[status];

  return (
    <>
      {/* The age changes each second, so only the status is read out unasked. */}
      <p class="unseen" role="status">
        {spoken}
      </p>
      {status === "current" ? (
        <details class="stamp current">
          <summary>
            <Icon name="checked" />
            <span>
              <b>Checked on this phone</b> <span class="age">{ago(ageMs)}</span>
            </span>
          </summary>
          <Grounds warrants={warrants} />
        </details>
      ) : status === "last-known" ? (
        <div class="stamp old">
          <Icon name="clock" />
          <span>
            <b>{spoken}</b>{" "}
            <span class="age">
              {whyOld || (of.isPartial ? "More of it is on its way." : "No server has proven anything newer.")}
            </span>
          </span>
        </div>
      ) : (
        <div class={`stamp ${status === "waiting" && why ? "failed" : status}`}>
          <Icon name={status === "waiting" && !why ? "clock" : "warning"} />
          <span>
            {status === "waiting" ? (
              why ? (
                `${why} Nothing can be checked until it is back.`
              ) : (
                asking(of.progress)
              )
            ) : (
              <>
                <b>{status === "old" ? "Not current." : "Nothing could be checked."}</b> {whyOld}{" "}
                {status === "old" && `This was checked ${ago(ageMs)}, by this phone's clock. `}
                <button type="button" class="link" onClick={checkAgain}>
                  Check again
                </button>
              </>
            )}
          </span>
        </div>
      )}
      {/* Without the key, a stamp that becomes a div takes over this one, and every sheet and form inside is lost. */}
      <div key="answer" class={status === "old" ? "answer old" : "answer"}>
        {children}
      </div>
    </>
  );
}

function Grounds({ warrants }: { warrants: readonly Warrant[] }) {
  const oldest = warrants.reduce((a, b) => (b.asOf < a.asOf ? b : a));
  const servers = [...new Set(warrants.map(({ server }) => `server ${server}`))];
  const bytes = warrants.reduce((all, { wireBytes }) => all + wireBytes, 0);
  return (
    <>
      <p>
        This phone took no server's word. It checked a proof that these figures are in the ledger, that none is missing,
        and that they were recent when they came. The time since then is by this phone's own clock, and is not proven.
        No proof can show that a charity recorded the truth.
      </p>
      <dl class="facts">
        <dt>Ledger as of</dt>
        <dd>{moment(oldest.time)}</dd>
        <dt>Block</dt>
        <dd>
          {grouped(oldest.asOf)}, signed by {count(oldest.signers.length, "server")}
        </dd>
        <dt>Proof</dt>
        <dd>
          {(bytes / 1000).toFixed(1)} KB, from {servers.join(" and ")}
        </dd>
      </dl>
    </>
  );
}

function asking(progress: Progress | undefined) {
  if (!progress) return "Asking a server for proof…";
  const megabytes = (bytes: number) => Math.ceil(bytes / 1e6);
  const { receivedBytes, remainingBytes } = progress;
  return `This is a large answer: ${megabytes(receivedBytes)} of about ${megabytes(receivedBytes + remainingBytes)} MB so far…`;
}
