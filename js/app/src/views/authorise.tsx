import { useState } from "preact/hooks";
import { useChecked } from "../checked";
import { grantOf } from "../ledger";
import { Field } from "../parts/form";
import { Page } from "../parts/page";
import { Copy } from "../parts/share";
import { Stamp } from "../parts/stamp";
import { spaced } from "../words";

/** What a charity sees when it opens a staff phone's link. The charity's own key never comes near a browser. */
export function Authorise({ publicKey }: { publicKey: string }) {
  const checked = useChecked((ask) => grantOf(ask, publicKey), "");
  const grant = checked.answer?.value;
  // The name is typed here and never taken from the link, whose maker must not choose what the charity runs.
  const [name, setName] = useState("");
  const quoted = `'${(name.trim() || "staff").replaceAll("'", "''")}'`;

  return (
    <Page title="Authorise a staff phone">
      <Stamp of={[checked]}>
        <div class="card">
          <p class="quiet small">The phone's public key</p>
          <p class="hex">{spaced(publicKey)}</p>
          {checked.answer && (
            <p>
              <b>
                {!grant && "No charity has authorised it."}
                {grant?.revoked && `Charity ${grant.charity} has revoked it, for good.`}
                {grant?.revoked === false && `It writes for charity ${grant.charity}, as `}
                {grant?.revoked === false && <bdi>{grant.staff || "the charity itself"}.</bdi>}
              </b>
            </p>
          )}
        </div>
      </Stamp>
      {!grant && (
        <div class="stack">
          <p>
            Compare the key with the one on your colleague's screen. It will be able to write all of your charity's
            rows.
          </p>
          <Field
            label="Whose phone is it? The name is public"
            value={name}
            onInput={(event) => setName(event.currentTarget.value)}
          />
          <Command text={`GRANT KEY '${publicKey}' TO ${quoted};`} />
        </div>
      )}
      {grant?.staff && !grant.revoked && (
        <div class="stack">
          <h2>If the phone is lost</h2>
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
