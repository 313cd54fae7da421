import { useLayoutEffect, useState } from "preact/hooks";
import { monthFields, parseDay } from "../filter";
import { sumOf, type Total } from "../ledger";
import { money } from "../money";
import type { Dated } from "../reversals";
import { href, type Route } from "../route";
import { monthAndYear, monthName, monthOf } from "../words";
import { Icon } from "./icon";

const [MONTHS, COLUMN, GUTTER, TOP, HEIGHT] = [12, 25, 32, 8, 112];
const [WIDTH, FLOOR] = [GUTTER + MONTHS * COLUMN, TOP + HEIGHT];

interface Props {
  /** By the month in which each row is dated. */
  booked: (Total & { month: Date })[];
  /** Missing until it is proven. */
  reversed?: Dated[] | "too many";
  /** The ledger's month. */
  now: number;
  view: Route;
  onSearch(): void;
}

/** Money in and out, a year at a time. A month is a link to its statement. */
export function Chart({ booked, reversed, now, view, onSearch }: Props) {
  const moves = (Array.isArray(reversed) ? reversed : []).flatMap(({ kind, amount, at, entryAt }) => [
    { kind, count: -1n, sum: -amount, month: at },
    { kind, count: 1n, sum: amount, month: entryAt },
  ]);
  const totals = [...booked, ...moves];
  const used = [...new Set(totals.map(({ month }) => monthOf(month)))].filter(Number.isFinite).sort((a, b) => a - b);
  // A post-dated entry must not carry the chart away from the present.
  const home = used.findLast((month) => month <= now) ?? used[0] ?? now;
  const [last = home, setLast] = useState<number>();
  const first = last - MONTHS + 1;
  const lastDay = view.query.get("until") || view.query.get("since") || "";
  useLayoutEffect(() => {
    const month = monthOf(parseDay(lastDay) ?? new Date(Number.NaN));
    if (month < first || (month > last && used.includes(month))) setLast(month);
  }, [lastDay]);
  const [earlier, later] = [used.findLast((month) => month < first), used.find((month) => month > last)];

  const months = Array.from({ length: MONTHS }, (_, n) => {
    const own = totals.filter(({ month }) => monthOf(month) === first + n);
    const fields = monthFields(first + n);
    const isChosen = view.query.get("since") === fields.since && view.query.get("until") === fields.until;
    return { month: first + n, fields, isChosen, received: sumOf(own, "donation"), paid: sumOf(own, "payment") };
  });
  const top = scale(months.flatMap(({ received, paid }) => [received, paid]));
  const chosen = months.find(({ isChosen }) => isChosen);
  const isCut = months.some(({ received, paid }) => received > top || paid > top);

  return (
    <section class="card chart">
      <div class="heading">
        <div>
          <h2>By month</h2>
          <p class="quiet small">
            {monthAndYear(first)} to {monthAndYear(last)}
          </p>
        </div>
        <button
          type="button"
          class="bare"
          aria-label="Earlier months"
          data-repeats
          aria-disabled={earlier === undefined}
          onClick={() => setLast(earlier ?? last)}
        >
          <Icon name="left" />
        </button>
        <button
          type="button"
          class="bare"
          aria-label="Later months"
          data-repeats
          aria-disabled={later === undefined}
          onClick={() => setLast(used.findLast((month) => month < (later ?? first) + MONTHS))}
        >
          <Icon name="right" />
        </button>
      </div>
      <svg viewBox={`0 0 ${WIDTH} ${FLOOR + 20}`} aria-label="Money in and out by month">
        <g>
          {[0n, 1n, 2n].map((half) => (
            <g key={`${half}`} transform={`translate(0 ${FLOOR - (Number(half) * HEIGHT) / 2})`}>
              <line x1={GUTTER} x2={WIDTH} />
              <text x={GUTTER - 4} y={3} text-anchor="end">
                {short((top * half) / 200n)}
              </text>
            </g>
          ))}
        </g>
        {months.map(({ month, fields, isChosen, received, paid }, n) => (
          <g key={month} transform={`translate(${GUTTER + n * COLUMN} 0)`}>
            <a
              href={href(view, isChosen ? { since: "", until: "" } : fields)}
              aria-current={isChosen}
              aria-label={`${monthAndYear(month)}: ${money(received)} in, ${money(paid)} out`}
            >
              <rect class="column" width={COLUMN} height={FLOOR + 20} rx={4} />
              <Bar x={3} side="in" cents={received} top={top} />
              <Bar x={13} side="out" cents={paid} top={top} />
            </a>
            <text x={COLUMN / 2} y={FLOOR + 14} text-anchor="middle">
              {monthName(month).slice(0, 3)}
            </text>
          </g>
        ))}
      </svg>
      <p class="legend small quiet">
        <span class="key in">In {chosen && <b>{money(chosen.received)}</b>}</span>{" "}
        <span class="key out">Out {chosen && <b>{money(chosen.paid)}</b>}</span>
        {!chosen && <span class="hint">{isCut ? "A broken bar runs off the scale" : "Choose a month to list it"}</span>}
      </p>
      <p class="quiet small">
        {Array.isArray(reversed) ? "A reversal counts in its entry's month." : "A reversal counts in its own month. "}
        {reversed === "too many" && (
          <button type="button" class="link" onClick={onSearch}>
            Move each to its entry's month
          </button>
        )}
      </p>
      {["kind", "over", "upto"].some((field) => view.query.get(field)) && (
        <p class="quiet small">The chart shows entries of every kind and amount, whatever the filter.</p>
      )}
      <details>
        <summary>These months as a table</summary>
        <table>
          <thead>
            <tr>
              <th scope="col">Month (UTC)</th>
              <th scope="col">In</th>
              <th scope="col">Out</th>
            </tr>
          </thead>
          <tbody>
            {months.toReversed().map(({ month, received, paid }) => (
              <tr key={month}>
                <th scope="row">{monthAndYear(month)}</th>
                <td>{money(received)}</td>
                <td>{money(paid)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </details>
    </section>
  );
}

/** A month that reversals have taken below zero has no bar. Its label and the table have its figure. */
function Bar({ x, side, cents, top }: { x: number; side: string; cents: bigint; top: bigint }) {
  if (cents <= 0n) return null;
  const height = cents > top ? FLOOR : Math.max(1, Number((cents * BigInt(HEIGHT)) / top));
  return (
    <>
      <rect class={side} x={x} y={FLOOR - height} width={9} height={height} rx={1.5} />
      {cents > top && <path class="break" d={`M${x - 1} 18l11-5`} />}
    </>
  );
}

/** A round top for the axis. One huge grant would flatten every other bar, so it is left to run off. */
function scale(sums: bigint[]): bigint {
  const [greatest = 0n, second = 0n, , fourth = 0n] = sums.toSorted((a, b) => (a < b ? 1 : -1));
  const needed = fourth > 0n && greatest > 5n * second ? second : greatest;
  for (let power = 100n; ; power *= 10n) {
    const top = [2n, 4n, 6n, 10n].map((step) => step * power).find((round) => round >= needed);
    if (top) return top;
  }
}

function short(units: bigint): string {
  const thousands = Math.min(6, Math.floor((String(units).length - 1) / 3));
  return `${units / 1000n ** BigInt(thousands)}${["", "k", "M", "G", "T", "P", "E"][thousands]}`;
}
