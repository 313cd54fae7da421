// Why an entry was refused, in plain words, and whether sending it again can help.

import type { Entry } from "../ledger";
import type { Progress, Slip } from "./store";

export interface Refusal {
  words: string;
  /** `today` if the entry needs another date. Missing if it would only be refused again. */
  resend?: "same" | "today";
}

const ALREADY_REVERSED = { words: "That entry has already been reversed." };

const BY_CONSTRAINT = new Map<string | undefined, Refusal>([
  ["solvent", { words: "The fund cannot pay out more than it has received.", resend: "same" }],
  ["not_in_future", { words: "An entry cannot be dated in the future.", resend: "today" }],
  ["period_is_open", { words: "The books for that month are closed.", resend: "today" }],
  ["reversed_once", ALREADY_REVERSED],
  ["reversal_names_entry", { words: "An amount must be above zero, unless it reverses an entry." }],
  ["reversal_matches_entry", { words: "This reversal does not match any entry in the ledger." }],
  ["reversal_follows_entry", { words: "A reversal cannot be dated before its entry." }],
  ["entries_fund_charity_fkey", { words: "Your charity no longer has that fund." }],
  ["entries_pkey", { words: "Another entry has the number that this phone drew. Record this one as a new entry." }],
]);

/** These pass with time, or when the charity changes the key or its scope. */
const BY_CODE = new Map<string | undefined, string>([
  ["over_quota", "Your charity has used up its storage for now."],
  ["write_out_of_scope", "This phone's key may not record entries. Ask your charity to allow that."],
  ["key_revoked", "The key that it was recorded with was revoked. It can be sent again with a new one."],
  ["key_expired", "This phone's key has expired. Ask your charity to extend it."],
  ["key_over_quota", "This phone has used up its share of your charity's storage. Wait, or ask for a larger share."],
]);

export const isUnaffordable = ({ progress }: Slip) =>
  progress.status === "refused" && progress.constraint === "solvent";

/** `balance` is that of the fund now, if it is known. */
export function refusalOf(
  { constraint, code, reason, byPhone }: Progress & { status: "refused" },
  { amount }: Entry,
  balance?: bigint,
): Refusal {
  if (code === "entry_changed") return { words: "The entry that it reverses has since been changed or deleted." };
  if (code === "payee_unclear") return { words: "Several payees now have this name. Edit the entry, and choose one." };
  if (constraint === "solvent" && balance !== undefined && balance >= (amount < 0n ? -amount : amount)) {
    return { words: "The fund had too little when this was sent, but has enough now.", resend: "same" };
  }
  if (byPhone) return { words: "This phone could not sign it.", resend: "same" };
  if (amount < 0n && code === "guard_failed") return ALREADY_REVERSED;
  if (amount < 0n && constraint === "solvent") {
    return { words: "The fund has spent some of this donation. Record the right one first.", resend: "same" };
  }
  if (code === "write_out_of_scope" && /\bpayees\b/.test(reason)) {
    return { words: "This phone's key may not name a new payee. Ask your charity to allow that.", resend: "same" };
  }
  return (
    BY_CONSTRAINT.get(constraint) ?? {
      words: BY_CODE.get(code) ?? "The ledger does not accept this entry.",
      resend: "same",
    }
  );
}
