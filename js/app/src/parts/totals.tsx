import { countOf, sumOf, type Total } from "../ledger";
import { money } from "../money";
import type { Parted } from "../reversals";
import { count } from "../words";

export interface Sums {
  totals: Total[];
  /** Those of the entries that take another back, and so must not be counted as gifts or payments. */
  reversals: Total[];
  parted: Parted | "too many";
}

type Props = Sums & { of: "fund" | "donor" };

const KINDS = ["donation", "payment"] as const;
const WORDS = { fund: { donation: "in", payment: "out" }, donor: { donation: "given", payment: "out" } };

export function Totals({ totals, reversals: listed, parted, of }: Props) {
  const unlisted = parted === "too many" ? [] : parted.unlisted;
  const [rows, reversals] = [countOf([...totals, ...unlisted]), countOf([...listed, ...unlisted])];
  const originals = (kind: string) => {
    const countIn = (some: Total[]) => countOf(some.filter((total) => total.kind === kind));
    return count(countIn(totals) - countIn(listed), kind);
  };
  const ofFund = reversals ? totals.map(({ kind }) => originals(kind)).join(", ") : count(rows, "entry", "entries");
  return (
    <>
      <span>{of === "donor" ? count(rows - reversals, "gift") : ofFund}</span>
      {reversals > 0n && <span> {count(reversals, "reversal")}</span>}
      {totals.map(({ kind, sum }) => (
        <span key={kind}>
          {" "}
          <b>{money(sum + sumOf(unlisted, kind))}</b> {WORDS[of][kind] ?? `as ${kind}`}
        </span>
      ))}
    </>
  );
}

/** Where a filter's dates part an entry from its reversal, this gives the totals that keep the two together. */
export function PartedNotice({ totals, parted, of, onSearch }: Props & { onSearch(): void }) {
  if (parted === "too many") {
    return (
      <p class="quiet small">
        These totals count each reversal on its own date{of === "donor" && ", and under its own donor"}.{" "}
        <button type="button" class="link" onClick={onSearch}>
          Count each with its entry
        </button>
      </p>
    );
  }
  const { later, ofEarlier, unlisted } = parted;
  if (!later.length && !ofEarlier.length) return null;
  const negated = (rows: Total[]) => rows.map((row) => ({ ...row, sum: -row.sum }));
  const inWords = (rows: Total[]) =>
    KINDS.filter((kind) => rows.some((row) => row.kind === kind))
      .map((kind) => `${money(sumOf(rows, kind))} ${WORDS[of][kind]}`)
      .join(" and ");
  return (
    <p class="notice parted">
      <span>
        {later.length > 0 && `Later reversals take back ${inWords(negated(later))}. `}
        {ofEarlier.length > 0 && `Reversals listed here take back ${inWords(negated(ofEarlier))} from earlier days. `}
        With each reversal counted on its entry's date:{" "}
        <b>{inWords([...totals, ...unlisted, ...later, ...negated(ofEarlier)])}</b>.
      </span>
    </p>
  );
}
