// Works out which donor or payee staff mean by what they have typed.

import type { Kind } from "../ledger";
import { parseNumber } from "../money";
import type { Name } from "../names";
import { fold } from "../search";
import { isRefused } from "./outbox";
import { called, spelling } from "./payee-names";
import { kept, type Staff } from "./store";

export const PARTY = { donation: "Donor", payment: "Payee" };

export interface Payee extends Name {
  /** Whether only this phone's slips name it so far. */
  isNew?: boolean;
}

/**
 * A number, a known payee, or the name of a new payee. A donor is never given by name, since the ledger is public.
 * Throws an error for the form to show if the text is none of these.
 */
export function parseParty(kind: Kind, text: string, staff: Staff): bigint | Payee | string {
  const takesNames = kind === "payment" && !!staff.choices;
  const known = takesNames && payeeCalled(text, staff);
  if (known) return known;
  if (takesNames && /\p{L}/u.test(text)) return text;

  const [number, what] = [parseNumber(text || "0"), `a ${PARTY[kind].toLowerCase()} number`];
  if (number === undefined) throw new Error(`${what} is a whole number`);
  // Such text is more likely a telephone number or an amount. A charity may have named a negative number, though.
  const isNamed = takesNames && payeesOf(staff).some(({ id }) => `${id}` === text);
  if (/^[-0]./.test(text) && !isNamed) throw new Error(`${what} cannot begin with “${text[0]}”`);
  return number;
}

function payeeCalled(text: string, staff: Staff): Payee | undefined {
  const [known, another] = called(text, payeesOf(staff));
  if (known && another) {
    throw new Error(
      `payees ${known.id} and ${another.id} both have this name. Choose one from the list, or write its number`,
    );
  }
  return known;
}

/** The payees that `text` might also mean. Only the person who typed it can tell. */
export function payeesLike(text: string, staff: Staff): Payee[] {
  const letters = (name: string) => fold(name).replace(/[^\p{L}\p{N}]/gu, "");
  const sought = letters(text);
  return sought ? payeesOf(staff).filter(({ id, name }) => letters(name) === sought || `${id}` === text) : [];
}

/** The charity's payees, oldest first. A refused slip has named nobody. */
export function payeesOf({ charity, choices }: Staff): Payee[] {
  const payees: Payee[] = [...(choices?.payees ?? [])];
  const known = new Set(payees.flatMap(({ id, name }) => [id, spelling(name)]));
  for (const slip of kept.value?.slips ?? []) {
    const { entry, newPayee } = slip;
    if (!newPayee || entry.charity !== charity || isRefused(slip)) continue;
    if (known.has(entry.party) || known.has(spelling(newPayee))) continue;
    payees.push({ id: entry.party, name: newPayee, isNew: true });
    known.add(entry.party).add(spelling(newPayee));
  }
  return payees;
}
