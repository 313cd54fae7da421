import { useState } from "preact/hooks";
import { type Key, sql } from "troth";
import { type Proposal, readProposal } from "troth/governance";
import { spaced } from "../from-app";
import { Signing } from "../keys/forms";
import { hasApproved, useApprover, useStanding } from "../keys/standing";
import { client } from "../network";
import { Action } from "../parts/action";
import { Notice } from "../parts/alerts";
import { Page } from "../parts/page";
import { Spelt } from "../parts/spelt";
import { Stamp } from "../parts/stamp";
import { useVerified } from "../verified";
import { write } from "../writing";
import { StateTag } from "./proposals";

export function ProposalView({ id }: { id: string }) {
  const member = useApprover();
  const verified = useVerified(
    async ({ signal, cite }) => {
      const found = await readProposal(client, id, { signal });
      cite(...found.warrants);
      return found;
    },
    id,
    5000,
  );
  return (
    <Page title={`Proposal ${id.slice(0, 8)}`} back={["#/proposals", "Proposals"]} isNarrow>
      <Stamp of={verified}>
        {({ proposal, members, needed }) => {
          const approvals = proposal.approvals.filter(({ counts }) => counts).map((one) => one.member);
          const others = members.filter((one) => !approvals.includes(one));
          const isOpen = proposal.state === "open";
          return (
            <>
              <section class="card stack">
                <div class="heading">
                  <h2>What it changes</h2>
                  <StateTag proposal={proposal} member={member} />
                </div>
                <Changes changes={proposal.changes} />
                {proposal.warnings.map((warning) => (
                  <Notice key={warning}>
                    <span class="lines-kept">{warning}</span>
                  </Notice>
                ))}
                <div class="quiet small">
                  Member {proposal.member} proposed it, with the title below. Go by the list of changes, since a title
                  can say anything.
                  <blockquote>
                    <Spelt text={proposal.title} />
                  </blockquote>
                </div>
              </section>
              <section class="card stack">
                <h2>Approvals</h2>
                {isOpen && <progress aria-label="Approvals so far" value={approvals.length} max={needed} />}
                <p role="status">{proposal.status}</p>
                <dl class="facts">
                  <dt>Approved by</dt>
                  <dd>{listed(approvals)}</dd>
                  {isOpen && <dt>Not yet by</dt>}
                  {isOpen && <dd>{listed(others)}</dd>}
                  <dt>Its id</dt>
                  <dd class="bytes">{spaced(proposal.id)}</dd>
                </dl>
              </section>
              {isOpen && (
                <Signing to={proposal.canBeEnacted ? "enact it" : "approve it"} staffToo={proposal.canBeEnacted}>
                  {(key, member) => <Decision key={key.publicKey} signer={key} member={member} proposal={proposal} />}
                </Signing>
              )}
            </>
          );
        }}
      </Stamp>
    </Page>
  );
}

const listed = (members: number[]) =>
  members.length === 0 ? "nobody" : `${members.length === 1 ? "member" : "members"} ${members.join(", ")}`;

/** People compare a key by reading it out. */
const inGroups = (key: string) =>
  spaced(key)
    .split(" ")
    .map((group) => <code>{group}</code>);

export function Changes({ changes }: { changes: string[] }) {
  return (
    <ol class="changes">
      {changes.map((change) => (
        <li>{change.split(/\b([0-9a-f]{64})\b/).map((part, n) => (n % 2 ? inGroups(part) : part))}</li>
      ))}
    </ol>
  );
}

/** Each button keeps its place, so that a second tap cannot land on another. */
function Decision({ signer, member, proposal }: { signer: Key; member: bigint; proposal: Proposal }) {
  const [{ id }, isOwnKey, [done, setDone]] = [proposal, !useStanding()?.isStaff, useState("")];
  const isApproved = hasApproved(proposal, member);
  const send = (statement: ReturnType<typeof sql>, news: string) => () =>
    write(signer, statement).then(() => setDone(news));
  return (
    <div class="stack">
      {isOwnKey && (
        <Action
          class={isApproved ? "settled" : "primary"}
          run={isApproved ? () => {} : send(sql`APPROVE ${id}`, "Your approval is in the ledger.")}
        >
          {isApproved ? `Member ${member} has approved` : `Approve as member ${member}`}
        </Action>
      )}
      {proposal.canBeEnacted && (
        <Action class="primary" run={send(sql`ENACT ${id}`, "It is enacted.")}>
          Enact it
        </Action>
      )}
      {isOwnKey && isApproved && (
        <Action class="link" run={send(sql`REVOKE APPROVAL ${id}`, "Your approval is taken back.")}>
          Take the approval back
        </Action>
      )}
      <p class="unseen" role="status">
        {done}
      </p>
    </div>
  );
}
