import { useState } from "preact/hooks";
import { listProposals, type ProposalSummary } from "troth/governance";
import { hasApproved, useApprover, waitsFor } from "../keys/standing";
import { client } from "../network";
import { Page, Segments } from "../parts/page";
import { Spelt } from "../parts/spelt";
import { Stamp } from "../parts/stamp";
import { useVerified } from "../verified";

const SHOWN_AT_FIRST = 50;

export function Proposals({ all }: { all: boolean }) {
  const [member, [shown, setShown]] = [useApprover(), useState(SHOWN_AT_FIRST)];
  const verified = useVerified(async ({ signal, cite }) => {
    const { proposals, warrants } = await listProposals(client, { all, signal });
    cite(...warrants);
    return proposals;
  }, `${all}`);
  return (
    <Page
      title="Proposals"
      isNarrow
      action={
        <a class="button primary" href="#/propose">
          Propose a change
        </a>
      }
    >
      <Segments
        label="Which proposals"
        links={[
          ["#/proposals", "Open", !all],
          ["#/proposals?all=yes", "All", all],
        ]}
      />
      <Stamp of={verified}>
        {(proposals) => (
          <>
            {proposals.length === 0 && (
              <p class="card empty">{all ? "Nobody has made a proposal." : "No proposal is open."}</p>
            )}
            <ul class="stack">
              {proposals
                .toSorted((a, b) => +waitsFor(b, member) - +waitsFor(a, member))
                .slice(0, shown)
                .map((proposal) => (
                  <li key={proposal.id}>
                    <a class="card" href={`#/proposal/${proposal.id}`}>
                      <span class="heading">
                        <Spelt class="name" text={proposal.title} />
                        <StateTag proposal={proposal} member={member} />
                      </span>
                      <span class="quiet small">
                        Member {proposal.member} proposed it. {proposal.status}
                      </span>
                    </a>
                  </li>
                ))}
            </ul>
            {proposals.length > shown && (
              <button type="button" onClick={() => setShown(2 * shown)}>
                Show more
              </button>
            )}
          </>
        )}
      </Stamp>
    </Page>
  );
}

export function StateTag({ proposal, member }: { proposal: ProposalSummary; member: bigint | undefined }) {
  if (proposal.canBeEnacted) return <span class="tag pending">Ready to enact</span>;
  if (waitsFor(proposal, member)) return <span class="tag pending">Waits for you</span>;
  if (proposal.state === "open" && hasApproved(proposal, member)) return <span class="tag good">You approved</span>;
  return <span class={proposal.state === "enacted" ? "tag state good" : "tag state"}>{proposal.state}</span>;
}
