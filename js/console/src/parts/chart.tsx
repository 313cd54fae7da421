// One numeric column against another column: a line over time, and otherwise bars.

import type { AnyRow, Column } from "troth";
import { grouped, href, type Route } from "../from-app";
import { isNumeric, textOf } from "../values";

const BARS_MAX = 40;

interface Point {
  label: string;
  /** As the ledger has it. `y` may be rounded. */
  exact: string;
  y: number;
}

/** The link names the two columns. Otherwise it draws the last numeric one against the first, if the rows are few. */
export function Chart({ here, columns, rows }: { here: Route; columns: Column[]; rows: AnyRow[] }) {
  const named = (axis: string, among: Column[]) => among.find(({ name }) => name === here.query.get(axis));
  const x = named("x", columns) ?? columns[0];
  const numeric = columns.filter((column) => isNumeric(column) && column !== x);
  const y = named("y", numeric) ?? numeric.at(-1);
  if (!x || !y || rows.length < 2) return null;

  const points = rows
    .filter((row) => row[y.name] !== null)
    .map((row) => ({ label: textOf(row[x.name] ?? "NULL"), exact: textOf(row[y.name]), y: Number(row[y.name]) }));
  const axis = (name: string, label: string, chosen: Column, among: Column[]) => (
    <label class="field">
      <span>{label}</span>
      <select onChange={(event) => location.replace(href(here, { [name]: event.currentTarget.value }))}>
        {among.map((column) => (
          <option key={column.name} value={column.name} selected={column === chosen}>
            {column.name}
          </option>
        ))}
      </select>
    </label>
  );
  const isOverTime = x.type === "time" || x.type === "date";
  return (
    <details class="card" open={columns.length <= 3 || here.query.has("x") || here.query.has("y")}>
      <summary>Chart</summary>
      <div class="stack">
        <div class="pair narrow">
          {axis("y", "Show", y, numeric)}
          {axis("x", "By", x, columns)}
        </div>
        {isOverTime ? <Line points={points} /> : <Bars points={points} />}
      </div>
    </details>
  );
}

/** It always includes zero, so that no difference looks larger than it is. */
function scaleOf(points: Point[]): (y: number) => number {
  const [low, high] = [Math.min(0, ...points.map(({ y }) => y)), Math.max(0, ...points.map(({ y }) => y))];
  return (y) => (100 * (y - low)) / (high - low || 1);
}

function Bars({ points }: { points: Point[] }) {
  const shown = points.slice(0, BARS_MAX);
  const scale = scaleOf(shown);
  return (
    <>
      <ul class="bar-chart">
        {shown.map(({ label, exact, y }) => (
          <li>
            <bdi title={label}>{label}</bdi>
            <span class="track">
              <span
                class={y < 0 ? "below" : ""}
                style={{ marginLeft: `${scale(Math.min(y, 0))}%`, width: `${Math.abs(scale(y) - scale(0))}%` }}
              />
            </span>
            <span class="amount">{grouped(exact)}</span>
          </li>
        ))}
      </ul>
      {points.length > BARS_MAX && <p class="quiet small">The chart shows only the first {BARS_MAX} rows.</p>}
    </>
  );
}

function Line({ points }: { points: Point[] }) {
  const dated = points.map((point) => ({ ...point, x: Date.parse(point.label) })).filter(({ x }) => !Number.isNaN(x));
  dated.sort((a, b) => a.x - b.x);
  const [first, last] = [dated[0], dated.at(-1)];
  if (!first || !last) return null;
  const scale = scaleOf(dated);
  const place = ({ x, y }: typeof first) => `${(100 * (x - first.x)) / (last.x - first.x || 1)} ${100 - scale(y)}`;
  const [least, most] = [dated.reduce((a, b) => (b.y < a.y ? b : a)), dated.reduce((a, b) => (b.y > a.y ? b : a))];
  const short = (label: string) => label.replace("T00:00:00Z", "");
  const summary = `From ${grouped(least.exact)} at ${short(least.label)} to ${grouped(most.exact)} at ${short(most.label)}`;
  return (
    <div class="line-chart small">
      <div class="y quiet">
        <span>{most.y > 0 ? grouped(most.exact) : 0}</span>
        <span>{least.y < 0 ? grouped(least.exact) : 0}</span>
      </div>
      <svg viewBox="0 0 100 100" preserveAspectRatio="none" role="img" aria-label={summary}>
        <path class="zero" d={`M0 ${100 - scale(0)}h100`} />
        <path d={`M${dated.map(place).join("L")}`} />
        <path class="dots" d={dated.map((point) => `M${place(point)}h0`).join("")} />
      </svg>
      <div class="x quiet">
        <span>{short(first.label)}</span>
        <span>{short(last.label)}</span>
      </div>
    </div>
  );
}
