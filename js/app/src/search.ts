// Finds funds by anything that their labels show, however it is typed.

import { readable } from "./erasure";
import type { Fund } from "./ledger";

/** Letters that Unicode does not split into a plain letter and an accent. */
const PLAIN: Record<string, string> = { ß: "ss", æ: "ae", œ: "oe", ø: "o", ł: "l", đ: "d", ð: "d", ı: "i", ς: "σ" };
const NUMBERED = /\b(fund|charity)\s*(?:#|no\.?|number)?\s*(-?\d+)/g;

/** The funds that match every word of `query`. One whose own number was asked for comes first. */
export function searchFunds(funds: Fund[], query: string): Fund[] {
  const sought = fold(query).trim();
  const words = wordsOf(sought);
  const numbered = [...sought.matchAll(NUMBERED)];
  const otherWords = wordsOf(sought.replace(NUMBERED, " ")).filter((word) => word !== "fund");
  const isNumber = (word: string, number: bigint) => /^-?\d+$/.test(word) && BigInt(word) === number;

  function matches(fund: Fund) {
    if (!words.length) return fold(readable(fund.name) ?? "").includes(sought);
    const name = [fund.name, fund.charityName].map((text) => wordsOf(fold(readable(text) ?? "")).join("")).join(" ");
    if (words.every((word) => name.includes(word))) return true;
    return (
      numbered.every(([, what, number = ""]) => isNumber(number, what === "fund" ? fund.id : fund.charity)) &&
      otherWords.every((word) => name.includes(word) || isNumber(word, fund.id) || isNumber(word, fund.charity))
    );
  }
  const rank = ({ id }: Fund) => (words.some((word) => isNumber(word, id)) ? 0 : 1);
  return funds.filter(matches).sort((a, b) => rank(a) - rank(b));
}

/** Removes differences of case and accents. */
export function fold(text: string): string {
  const bare = text.normalize("NFKD").toLowerCase().replace(/\p{M}/gu, "");
  return Array.from(bare, (letter) => PLAIN[letter] ?? letter).join("");
}

const wordsOf = (text: string): string[] => text.match(/^-\d+$|[\p{L}\p{N}]+/gu) ?? [];
