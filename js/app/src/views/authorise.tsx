import { useCell } from "../cell";
import { usePresent } from "../checked";
import { draftOf } from "../draft";
import { grantOf } from "../ledger";
import { Field } from "../parts/form";
import { Page } from "../parts/page";
import { Copy } from "../parts/share";
import { Stamp } from "../parts/stamp";
import { route } from "../route";
import { expiredAt, keyScopeOf, limitsInWords, recordingScope } from "../staff/key-scope";
import { link } from "../trust";
import { moment, spaced } from "../words";

/** What a charity sees when it opens a staff phone's link. The charity's own key never enters this app. */
export function Authorise({ publicKey, proof, charity }: { publicKey: string; proof: string; charity?: bigint }) {
  const checked = usePresent(async (ask) => {
    const grant = await grantOf(ask, publicKey);
    return { grant, scope: grant && (await keyScopeOf(ask, publicKey)), allowed: await recordingScope() };
  }, "");
  const { grant, scope, allowed = " FOR INSERT ON entries" } = checked.answer?.value ?? {};
  const time = checked.answer?.warrants[0]?.time;
  const expired = time && expiredAt(scope, time);
  const isTaken = grant && charity !== undefined && grant.charity !== charity;
  const own = isTaken ? undefined : grant;
  // The name is typed here and never taken from the link, whose maker must not choose what the charity runs.
  const draft = draftOf(`authorise.${publicKey}`);
  const name = useCell(draft)?.name ?? "";
  const quoted = `'${(name.trim() || "staff").replaceAll("'", "''")}'`;

  return (
    <Page title="Authorise a staff phone">
      {/* Anyone can write a link, so what it says stands outside the stamp. */}
      <div class="card">
        <p class="quiet small">The phone's public key, as the link gives it</p>
        <p class="hex">{spaced(publicKey)}</p>
        {charity !== undefined && <p>The link asks to write for charity {`${charity}`}.</p>}
      </div>
      <Stamp of={checked}>
        {checked.answer && (
          <p>
            <b>
              {!grant && "No charity has authorised it."}
              {isTaken && (
                <span class="problem">{`Charity ${grant.charity} has authorised it, and this link names another.`}</span>
              )}
              {own?.revoked && `Charity ${own.charity} has revoked it, for good.`}
              {own?.revoked === false &&
                expired &&
                `Charity ${own.charity} authorised it, but it expired on ${moment(expired)}.`}
              {own?.revoked === false && !expired && (
                <>
                  It writes for charity {`${own.charity}`}, as <bdi>{own.staff || "the charity itself"}.</bdi>
                  {scope && ` ${limitsInWords(scope)}`}
                </>
              )}
            </b>
          </p>
        )}
      </Stamp>
      {!grant && (
        <div class="stack">
          <p>In your network's console, choose Staff and then Authorise a phone, and paste this page's link.</p>
          <Copy label="Copy this page's link" text={link(route.value)} />
          <h2>Or use a terminal</h2>
          <p>
            Compare the key with the one on your colleague's screen. It will be able to{" "}
            {allowed ? "record entries" : "write all of your charity's rows"}.
          </p>
          <Field
            label="Whose phone is it? The name is public"
            value={name}
            onInput={(event) => draft.set({ name: event.currentTarget.value })}
          />
          <Command text={`GRANT KEY '${publicKey}' TO ${quoted} WITH PROOF '${proof}'${allowed};`} />
        </div>
      )}
      {own?.staff && !own.revoked && (
        <div class="stack">
          <h2>If the phone is lost</h2>
          <p>Revoke its key under Staff in your network's console, or in a terminal.</p>
          <Command text={`REVOKE KEY '${publicKey}';`} />
        </div>
      )}
    </Page>
  );
}

function Command({ text }: { text: string }) {
  return (
    <>
      <p>Open the shell with your charity's own key:</p>
      <pre>{"troth sql --network network.json \\\n  --key charity.key"}</pre>
      <p>Then run:</p>
      <pre>{text}</pre>
      <Copy label="Copy the command" text={text} />
    </>
  );
}
