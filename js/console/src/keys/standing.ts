// Whose the chosen key is, and which proposals wait for that member.

import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { sql } from "troth";
import { listProposals, type ProposalSummary } from "troth/governance";
import { useCell } from "../from-app";
import { client } from "../network";
import { useVerified, type Verified } from "../verified";
import { keyring } from "./keyring";

export interface Standing {
  /** It is missing if no member has the key. */
  member?: bigint;
  isStaff?: boolean;
  waiting: number;
}

export const StandingContext = createContext<Verified<Standing> | undefined>(undefined);
export const useStanding = () => useContext(StandingContext)?.value;

/** The member for which the chosen key can approve. */
export function useApprover(): bigint | undefined {
  const standing = useStanding();
  return standing?.isStaff ? undefined : standing?.member;
}

export function useVerifiedStanding(): Verified<Standing> {
  const { chosen } = useCell(keyring);
  return useVerified<Standing>(async ({ query, cite, signal }) => {
    if (!chosen) return { waiting: 0 };
    const { rows } = await query<Standing>(
      () => sql`SELECT member, staff IS NOT NULL AS "isStaff" FROM troth_keys WHERE key = ${`\\x${chosen}`}`,
    );
    const [found] = rows;
    if (!found || found.isStaff || !(await client.hasTable("troth_proposals"))) return { ...found, waiting: 0 };
    const { proposals, warrants } = await listProposals(client, { signal });
    cite(...warrants);
    return { ...found, waiting: proposals.filter((one) => waitsFor(one, found.member)).length };
  }, chosen ?? "");
}

export function hasApproved({ approvals }: ProposalSummary, member: bigint | number | undefined): boolean {
  return approvals.some((one) => one.counts && one.member === Number(member));
}

export function waitsFor(proposal: ProposalSummary, member: bigint | undefined): boolean {
  return member !== undefined && proposal.state === "open" && !hasApproved(proposal, member);
}
