// Works out which donor or payee staff mean by what they have typed.

import { readable } from "../erasure";
import type { Kind } from "../ledger";
import { parseNumber, withLatinDigits } from "../money";
import type { Name } from "../names";
import { fold } from "../search";
import { isRefused } from "./outbox";
import { called, named, spelling } from "./payee-names";
import { kept, type Staff } from "./store";

export const PARTY = { donation: "Donor", payment: "Payee" };

const OFFERED_PAYEES_MAX = 5;

export interface Payee extends Name {
  /** Whether only this phone's slips name it so far. */
  isNew?: boolean;
  /** As in a `Recording`. */
  namesakes?: bigint[];
}

export type NamedPayee = Payee & { name: string };

/**
 * A number, a known payee, or the name of a new payee. A donor is never given by name, since the ledger is public.
 * Throws an error for the form to show if the text is none of these.
 */
export function parseParty(kind: Kind, text: string, staff: Staff): bigint | Payee | string {
  const takesNames = kind === "payment" && !!staff.choices;
  const known = takesNames && payeeCalled(text, staff);
  if (known) return known;
  if (takesNames && /\p{L}/u.test(text)) return text;

  const digits = withLatinDigits(text);
  const [number, what] = [parseNumber(digits || "0"), `a ${PARTY[kind].toLowerCase()} number`];
  if (number === undefined) throw new Error(`${what} is a whole number`);
  // Such text is more likely a telephone number or an amount. A charity may have named a negative number, though.
  const isNamed = takesNames && payeesOf(staff).some(({ id }) => `${id}` === digits);
  if (/^[-0]./.test(digits) && !isNamed) throw new Error(`${what} cannot begin with “${text[0]}”`);
  // A new payee's number is provisional, so it cannot stand alone.
  return (takesNames && payeesOf(staff).find(({ id, isNew }) => isNew && id === number)) || number;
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

/** The payees that `text` might also mean, likeliest first. Only the person who typed it can tell. */
export function payeesLike(text: string, staff: Staff): NamedPayee[] {
  const payees = named(payeesOf(staff));
  const wordsIn = (name: string): string[] => fold(name).match(/[\p{L}\p{N}]+/gu) ?? [];
  const [words, sought] = [wordsIn(text), wordsIn(text).join("")];
  const same = payees.filter(({ id, name }) => wordsIn(name).join("") === sought || `${id}` === text);
  if (!sought || !/\p{L}/u.test(text) || called(text, payees).length) return sought ? same : [];
  // One name is the other with a word added, as with "Ltd", or with a slip or two of the finger.
  const isNear = ({ name }: NamedPayee) => {
    const [fewer = [], more = []] = [words, wordsIn(name)].sort((a, b) => a.length - b.length);
    const addsWord = fewer.length > 0 && more.length === fewer.length + 1 && fewer.every((word) => more.includes(word));
    return addsWord || isWithinSlips(sought, wordsIn(name).join(""), Math.min(2, Math.floor(sought.length / 5)));
  };
  return [...new Set([...same, ...payees.filter(isNear).reverse()])].slice(0, OFFERED_PAYEES_MAX);
}

/** A slip adds, drops or changes a letter, or swaps two. */
function isWithinSlips(a: string, b: string, slips: number): boolean {
  if (a === b) return true;
  if (!slips || Math.abs(a.length - b.length) > slips) return false;
  let at = 0;
  while (a[at] === b[at]) at++;
  const rest = (inA: number, inB: number) => isWithinSlips(a.slice(at + inA), b.slice(at + inB), slips - 1);
  return rest(1, 0) || rest(0, 1) || rest(1, 1) || (a[at] === b[at + 1] && a[at + 1] === b[at] && rest(2, 2));
}

/** What to type for this payee. That is its name, unless that was erased or another has the same. */
export function payeeAsTyped({ id, name }: Payee, staff: Staff): string {
  const text = readable(name);
  return text && called(text, payeesOf(staff)).length === 1 ? text : `${id}`;
}

/** The charity's payees, oldest first. A refused slip has named nobody. */
export function payeesOf({ charity, choices }: Staff): Payee[] {
  const payees: Payee[] = [...(choices?.payees ?? [])];
  const known = new Set([...payees.map(({ id }) => id), ...named(payees).map(({ name }) => spelling(name))]);
  for (const slip of kept.value?.slips ?? []) {
    const { entry, newPayee, namesakes } = slip;
    if (!newPayee || entry.charity !== charity || isRefused(slip)) continue;
    if (known.has(entry.party) || (known.has(spelling(newPayee)) && !namesakes)) continue;
    payees.push({ id: entry.party, name: newPayee, isNew: true, namesakes });
    known.add(entry.party).add(spelling(newPayee));
  }
  return payees;
}
