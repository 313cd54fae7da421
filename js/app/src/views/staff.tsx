import { useEffect, useState } from "preact/hooks";
import { generateKey } from "troth";
import { useCell } from "../cell";
import { useChecked } from "../checked";
import { grant as grantInDemo, liar } from "../demo";
import { fundsOf, grantOf } from "../ledger";
import { useAction } from "../parts/form";
import { Page } from "../parts/page";
import { Recorder } from "../parts/recorder";
import { Shareable } from "../parts/share";
import { Slips } from "../parts/slips";
import { Stamp } from "../parts/stamp";
import { parseRoute } from "../route";
import { changeStaff, kept, read, type Staff } from "../staff/store";
import { trusted } from "../trust";
import { spaced } from "../words";

export function StaffView() {
  const [now, { run, problem }] = [useCell(kept), useAction()];
  useEffect(() => void run(read), []);
  return (
    <Page title="Staff">
      {problem}
      {now?.staff && <Desk staff={now.staff} />}
      {now && !now.staff && (
        <div class="stack">
          <p>If you work for a charity, this phone can record its donations and payments, also while offline.</p>
          <p class="quiet">
            It makes a key that never leaves it. Your charity then authorises that key, and can revoke it.
          </p>
          <NewKey label="Make a key on this phone" />
        </div>
      )}
    </Page>
  );
}

function NewKey({ label }: { label: string }) {
  const { run, problem } = useAction();
  async function make() {
    const staff = { network: trusted.phone.network, key: await generateKey(), funds: [] };
    // A key that may still write is never replaced, whatever another tab believes.
    await changeStaff((old) => (!old || old.grant?.revoked ? staff : undefined));
    navigator.storage?.persist?.();
  }
  return (
    <>
      <button type="button" class="primary" onClick={() => run(make)}>
        {label}
      </button>
      {problem}
    </>
  );
}

function Desk({ staff }: { staff: Staff }) {
  const { key, grant } = staff;
  // Someone who waits to be authorised is watching the screen.
  const [turn, setTurn] = useState(0);
  const checked = useChecked(
    async (ask) => {
      const grant = await grantOf(ask, key.publicKey);
      const funds = grant ? await fundsOf(ask, grant.charity) : [];
      await changeStaff((old) => (old?.key.publicKey === key.publicKey ? { ...old, grant, funds } : undefined));
    },
    key.publicKey,
    turn,
  );
  useEffect(() => {
    const timer = !grant && checked.answer ? setTimeout(() => setTurn(turn + 1), 2000) : undefined;
    return () => clearTimeout(timer);
  }, [checked.answer]);

  const identity = (
    <>
      <Shareable view={parseRoute(`#/authorise/${key.publicKey}`)} />
      <div>
        <p class="quiet small">This phone's public key</p>
        <p class="hex">{spaced(key.publicKey)}</p>
      </div>
    </>
  );
  return (
    <>
      <Stamp of={[checked]}>
        <p role="status">
          {!grant && "No charity has authorised this phone yet. Send yours this link, or let it scan the code."}
          {grant?.revoked && `Charity ${grant.charity} has revoked this phone's key.`}
          {grant?.revoked === false && (
            <>
              This phone writes for <a href={`#/charity/${grant.charity}`}>charity {`${grant.charity}`}</a>, as{" "}
              <bdi>{grant.staff}</bdi>.
            </>
          )}
          {grant && !checked.answer && <span class="quiet"> That is as last checked.</span>}
        </p>
      </Stamp>
      {!grant && <DemoGrant publicKey={key.publicKey} />}
      {!grant && <div class="card stack">{identity}</div>}
      {grant?.revoked && <NewKey label="Make a new key" />}
      {grant?.revoked === false && <Recorder staff={staff} />}
      <Slips funds={staff.funds} />
      {grant?.revoked === false && (
        <details class="card">
          <summary>This phone's key</summary>
          <div class="stack">{identity}</div>
        </details>
      )}
    </>
  );
}

function DemoGrant({ publicKey }: { publicKey: string }) {
  const { run, busy, problem } = useAction();
  if (!useCell(liar)) return null;
  return (
    <>
      <button
        type="button"
        class="demo wide"
        aria-disabled={busy}
        onClick={() => busy || run(() => grantInDemo(publicKey))}
      >
        Demo: have a charity authorise this phone
      </button>
      {problem}
    </>
  );
}
