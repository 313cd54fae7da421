import { useEffect, useState } from "preact/hooks";
import { generateKey, provePossession } from "troth";
import { useCell } from "../cell";
import { usePresent } from "../checked";
import { DEMO_CHARITY, grant as grantInDemo, liar } from "../demo";
import { draftOf, type Fields } from "../draft";
import { erasedOn, isErased } from "../erasure";
import { balanceOfFund, entriesNumbered, grantOf, isCharity, totalsByFund } from "../ledger";
import { estimatedTime } from "../ledger-time";
import { parseNumber } from "../money";
import { charityNames } from "../names";
import { AtRisk, Loss } from "../parts/at-risk";
import { Field, Form, useAction } from "../parts/form";
import { Recorder } from "../parts/recorder";
import { Shareable } from "../parts/share";
import { type Present, Slips, useShownSlips } from "../parts/slips";
import { Stamp } from "../parts/stamp";
import { reversalsOf } from "../reversals";
import { parseRoute } from "../route";
import { renewCopies, watchForErasures } from "../staff/copies";
import { expiredAt, keyScopeOf, limitsInWords } from "../staff/key-scope";
import { isPending, isSaved } from "../staff/outbox";
import { isUnaffordable } from "../staff/refusal";
import { changeStaff, kept, read, type Staff } from "../staff/store";
import { trusted } from "../trust";
import { moment, spaced } from "../words";

export { Reverser } from "../parts/reverser";
export { Authorise } from "./authorise";

// Every phone loads this module soon after it starts, whichever page it shows.
watchForErasures();

export function StaffView() {
  const [now, { run, problem }] = [useCell(kept), useAction()];
  useEffect(() => void run(read), []);
  return (
    <>
      {problem}
      <Loss />
      {now?.staff && <Desk key={now.staff.key.publicKey} staff={now.staff} />}
      {now && !now.staff && (
        <div class="stack">
          <p>If you work for a charity, this phone can record its donations and payments, also while offline.</p>
          <p class="quiet">
            It makes a key that never leaves it. Your charity then authorises that key, and can revoke it.
          </p>
          <NewKey label="Make a key on this phone" />
          <p class="quiet small">
            If this phone had a key before, the browser has deleted it, along with any unsent entries. Check that your
            last ones are in their funds.
          </p>
        </div>
      )}
    </>
  );
}

function NewKey({ label, old }: { label: string; old?: Staff }) {
  const suggested = useCell(liar) ? DEMO_CHARITY : old?.charity;
  async function make(fields: Fields) {
    const charity = parseNumber(fields.charity ?? "");
    if (charity === undefined || charity < 0n) throw new Error("a charity's number is a whole number");
    const { network } = trusted.phone;
    const key = await generateKey();
    const staff = { network, key, charity, proof: await provePossession(key, network, charity), funds: [] };
    // Another tab may have made a key meanwhile, which nobody has asked to replace.
    await changeStaff((stored) => (stored?.key.publicKey === old?.key.publicKey ? staff : undefined));
  }
  return (
    <Form class="stack" draft={draftOf("key")} onSubmit={make}>
      <Field
        label="Your charity's number"
        name="charity"
        inputMode="numeric"
        defaultValue={`${suggested ?? ""}`}
        required
      />
      <button type="submit" class="primary">
        {label}
      </button>
    </Form>
  );
}

function Desk({ staff }: { staff: Staff }) {
  const { key, charity, proof, grant, scope } = staff;
  const isSending = useCell(kept)?.slips.some(isPending);
  // Someone who waits to be authorised is watching the screen.
  const [turn, setTurn] = useState(0);
  const { shown, showMore } = useShownSlips();
  const savedIds = shown.filter(isSaved).map(({ entry }) => entry.id);
  const shortFunds = [...new Set(shown.filter(isUnaffordable).map(({ entry }) => entry.fund))];
  const checked = usePresent(
    async (ask) => {
      const grant = await grantOf(ask, key.publicKey);
      const newest = kept.value?.staff?.key.publicKey === key.publicKey ? kept.value.staff : staff;
      const [scope, copies, names, exists] = await Promise.all([
        grant && keyScopeOf(ask, key.publicKey),
        renewCopies(ask, newest, !!grant),
        charityNames(ask, [charity]),
        !!grant || isCharity(ask, charity),
      ]);
      await changeStaff((old) =>
        old?.key.publicKey === key.publicKey ? { ...old, grant, scope, ...copies } : undefined,
      );
      const [saved, totals] = await Promise.all([entriesNumbered(ask, savedIds), totalsByFund(ask, shortFunds)]);
      const rows = new Map(saved.map((row) => [row.id, row]));
      const present: Present = new Map(savedIds.map((id) => [id, rows.get(id) ?? null]));
      const balances = new Map(shortFunds.map((fund) => [fund, balanceOfFund(totals, fund)]));
      return {
        present,
        reversals: await reversalsOf(ask, saved),
        balances,
        name: names.get(charity),
        isUnknown: !exists,
      };
    },
    key.publicKey,
    `${turn} ${savedIds} ${shortFunds}`,
  );
  const { present, reversals, balances, name, isUnknown } = checked.answer?.value ?? {};
  const standing = !grant ? (isUnknown ? "unknown" : "waiting") : grant.revoked ? "revoked" : "granted";
  const expired = expiredAt(scope, checked.answer?.warrants[0]?.time ?? estimatedTime());
  const called = name && <bdi> ({isErased(name) ? `name ${erasedOn(name)}` : name})</bdi>;
  useEffect(() => {
    const timer = !grant && checked.answer ? setTimeout(() => setTurn(turn + 1), 2000) : undefined;
    return () => clearTimeout(timer);
  }, [checked.answer]);

  const isSpent = standing === "revoked" || standing === "unknown";
  const newKey = <NewKey label="Make a new key" old={staff} />;
  const identity = (
    <>
      <Shareable view={parseRoute(`#/authorise/${key.publicKey}?charity=${charity}&proof=${proof}`)} />
      <div>
        <p class="quiet small">This phone's public key</p>
        <p class="hex">{spaced(key.publicKey)}</p>
      </div>
    </>
  );
  return (
    <>
      <Stamp of={{ ...checked, isPartial: savedIds.some((id) => !present?.has(id)) }}>
        <p role="status">
          {standing === "unknown" && `This network has no charity ${charity}. Make a key with your charity's number.`}
          {standing === "waiting" && (
            <>
              Charity {`${charity}`}
              {called} has not authorised this phone yet. Send it this link, or let it scan the code.
            </>
          )}
          {standing === "revoked" && `Charity ${charity} has revoked this phone's key.`}
          {standing === "granted" &&
            expired &&
            `This phone's key expired on ${moment(expired)}. Its entries are refused until charity ${charity} extends it.`}
          {standing === "granted" && !expired && (
            <>
              This phone writes for <a href={`#/charity/${charity}`}>charity {`${charity}`}</a>
              {called}, as <bdi>{grant?.staff}</bdi>.{scope && ` ${limitsInWords(scope)}`}
            </>
          )}
          {grant && !checked.answer && <span class="quiet"> That is as last checked.</span>}
        </p>
      </Stamp>
      {standing === "waiting" && charity === DEMO_CHARITY && <DemoGrant publicKey={key.publicKey} proof={proof} />}
      {standing === "waiting" && <div class="card stack">{identity}</div>}
      {isSpent && newKey}
      <Recorder staff={staff} />
      <Slips
        shown={shown}
        showMore={showMore}
        staff={staff}
        present={present}
        reversals={reversals}
        balances={balances}
      />
      <AtRisk />
      {standing === "granted" && (
        <details class="card">
          <summary>This phone's key</summary>
          <div class="stack">{identity}</div>
        </details>
      )}
      {!isSpent && !isSending && (
        <details class="card">
          <summary>Start again</summary>
          <div class="stack">
            <p class="quiet">
              This phone gives up its key, and records nothing until the new one is authorised.
              {grant && " The old key stays authorised until your charity revokes it."}
            </p>
            {newKey}
          </div>
        </details>
      )}
    </>
  );
}

function DemoGrant({ publicKey, proof }: { publicKey: string; proof: string }) {
  const { run, busy, problem } = useAction();
  if (!useCell(liar)) return null;
  return (
    <>
      <button
        type="button"
        class="demo wide"
        aria-disabled={busy}
        onClick={() => busy || run(() => grantInDemo(publicKey, proof))}
      >
        Demo: have a charity authorise this phone
      </button>
      {problem}
    </>
  );
}
