// When two names are one payee's, and which number a new payee gets.

import { isErased, type Text } from "../erasure";

/** Leaves out case, spacing and Unicode form. Accents and vowel signs stay, since they tell people apart. */
export const spelling = (name: string) => name.toLowerCase().normalize("NFC").trim().replace(/\s+/g, " ");

/** It is random, since a number that followed from the name would confirm a guess at it. Like an entry's id it has 15 digits. */
export function newPayeeId(charity: bigint): bigint {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  return (10n ** 12n + (random % (9n * 10n ** 12n - 1n))) * 100n + charity;
}

/** Only these can be suggested, or be meant by a name. Any other is known by its number. */
export const named = <Payee extends { name: Text }>(payees: Payee[]) =>
  payees.filter((payee): payee is Payee & { name: string } => !isErased(payee.name) && !!payee.name.trim());

/** The `payees` that have this name. One that is spelled exactly so is preferred to those that differ in case or spacing. */
export function called<Payee extends { name: Text }>(text: string, payees: Payee[]): Payee[] {
  const same = named(payees).filter(({ name }) => spelling(name) === spelling(text));
  const exact = same.filter(({ name }) => name === text);
  return exact.length ? exact : same;
}
