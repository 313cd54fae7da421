import { useState } from "preact/hooks";
import { type Sql, sql } from "troth";
import { useCell } from "../cell";
import { type Ask, useChecked } from "../checked";
import { elapsedMs } from "../clock";
import { draftOf, type Fields } from "../draft";
import { isErased, shownMemo, shownName } from "../erasure";
import { condition, FIELDS, type Filter, inName, inWords, isCheapToTotal, ordering, parseFilter } from "../filter";
import * as ledger from "../ledger";
import { type EntryNames, type Naming, withCharityNames, withNames } from "../names";
import { useLimit } from "../place";
import {
  type Dated,
  datedReversals,
  partedBy,
  reversalsOf,
  reversalTotals,
  strayReversals,
  withStrays,
} from "../reversals";
import { type Mark, marks, type Revisions, revisions } from "../revisions";
import { href, route } from "../route";
import { statementFile } from "../statement-file";
import { day } from "../words";
import { Choice, Field, Form } from "./form";
import { FundLabel } from "./fund-label";
import { Icon } from "./icon";
import { RevisionList, Tag } from "./revisions";
import { SaveButton } from "./saver";
import { Sheet } from "./sheet";
import { PartedNotice, type Sums, Totals } from "./totals";

const PAGE_ROWS = 25;
const FIRST_REVISIONS = 3;
/** A search that no summary shortens reads more rows than this only if the reader asks for it. */
const UNASKED_ROWS_MAX = 512;
/** However busy a followed fund is, its page is asked for no more often than this. */
const CATCH_UP_MS = 3000;

type Strays = Promise<Dated[] | "too many">;

interface List {
  rows: (ledger.Entry & { version: bigint; names?: EntryNames })[];
  hasMore: boolean;
  /** By the id of the entry that each cancels. */
  reversals: Map<bigint, ledger.Entry[]>;
  /** Those of a donor's gifts. */
  funds: ledger.Fund[];
}

/**
 * The entries in `scope` that pass the link's filter, with their totals. It gives the element, that of the revisions, and the answer that
 * the view's stamp must cover. `name` tells one scope from another, and names saved files. `askAbove` asks for the
 * figures that the view shows above the statement, so that they are of the same height. `completeAbove` adds what
 * neither those figures nor the statement should wait for.
 */
export function useStatement<Above>(
  scope: Sql,
  name: string,
  of: "fund" | "donor",
  askAbove?: (ask: Ask) => Promise<Above>,
  completeAbove?: (ask: Ask, above: Above) => Promise<Above>,
) {
  const filter = parseFilter(useCell(route).query, of === "fund");
  const isRead = !(filter instanceof Error);
  const [where, order] = isRead ? [condition(scope, filter), ordering(filter)] : [];
  const subject = JSON.stringify([where]);

  // A longer list is asked for whole, so that it is one answer at one height, with no gap between its pages.
  const [limit, setLimit] = useLimit("entries", PAGE_ROWS);
  const [revisionLimit, setRevisionLimit] = useLimit("revisions", FIRST_REVISIONS);
  const [totalled, setTotalled] = useState("");
  const [searched, setSearched] = useState("");
  const [newsHeight, setNewsHeight] = useState(0n);
  const [rowsMax, searchAll] = [searched === name ? Infinity : UNASKED_ROWS_MAX, () => setSearched(name)];
  const wantsTotals = isRead && (of === "donor" || isCheapToTotal(filter) || totalled === subject);

  async function askList(ask: Ask, filter: Filter, strays: Strays): Promise<List> {
    const own = condition(scope, filter);
    let all = await firstEntries(ask, own, filter, limit + 1);
    // Closed books have no strays, so their lists do not wait for that search.
    const widened = all[0]?.reverses === undefined ? withStrays(own, await strays, filter) : own;
    if (widened !== own) all = await firstEntries(ask, widened, filter, limit + 1);
    const [rows, hasMore] = [all.slice(0, limit), all.length > limit];
    const fundIds = of === "donor" ? rows.map(({ fund }) => fund) : [];
    const [named, reversals, funds] = await Promise.all([
      of === "fund" ? withNames(ask, rows) : rows,
      reversalsOf(ask, rows),
      ledger.fundsNumbered(ask, fundIds).then((funds) => withCharityNames(ask, funds)),
    ]);
    return { rows: named, hasMore, reversals, funds };
  }
  async function askSums(ask: Ask, where: Sql, filter: Filter, strays: Strays, reversed?: Strays): Promise<Sums> {
    const [totals, reversals, parted] = await Promise.all([
      ledger.totals(ask, where),
      // Most funds have no reversal, and are spared this statement.
      Promise.resolve(reversed).then((all) => (all?.length === 0 ? [] : reversalTotals(ask, where))),
      partedBy(ask, scope, strays, filter, rowsMax),
    ]);
    return { totals, reversals, parted };
  }
  const asked = JSON.stringify([where, order]);
  type Value = {
    asked: string;
    above?: Above;
    list?: List;
    sums?: Sums;
    past?: Revisions;
    /** All of a fund's reversals, for its chart. */
    reversed?: Dated[] | "too many";
    marks?: Map<bigint, Mark>;
  };
  const checked = useChecked<Value>(
    async (ask, show) => {
      let value: Value = { asked };
      const add = (part: Partial<Value>) => {
        value = { ...value, ...part };
        show(value);
      };
      if (askAbove) add({ above: await askAbove(ask) });
      if (!askAbove && !where) return value;
      const strays: Strays = where && of === "donor" ? strayReversals(ask, where, rowsMax) : Promise.resolve([]);
      const list = isRead ? askList(ask, filter, strays) : undefined;
      const reversed = of === "fund" ? datedReversals(ask, scope, rowsMax) : undefined;
      const sums = where && wantsTotals ? askSums(ask, where, filter, strays, reversed) : undefined;
      const past = revisions(ask, scope, revisionLimit, rowsMax);
      const parts = [
        value.above && completeAbove?.(ask, value.above).then((above) => add({ above })),
        list?.then((list) => add({ list })),
        sums?.then((sums) => add({ sums })),
        past.then((past) => add({ past })),
        reversed?.then((reversed) => add({ reversed })),
        Promise.all([list, past]).then(async ([list, past]) =>
          add({ marks: await marks(ask, list?.rows ?? [], past) }),
        ),
      ];
      // If one fails, the other is still shown.
      await Promise.allSettled(parts);
      await Promise.all(parts);
      return value;
    },
    name,
    JSON.stringify([asked, limit, wantsTotals, revisionLimit, rowsMax, `${newsHeight}`]),
    of === "donor",
  );

  /** Asks again soon if the answer is from before `height`, unless that is under way. It returns what calls that off. */
  function catchUp(height: bigint) {
    const { askedMs = 0, warrants: [first] = [] } = checked.answer ?? {};
    if (!first || checked.isPartial || first.asOf >= height || first.asOf < newsHeight) return;
    const timer = setTimeout(() => setNewsHeight(height), askedMs + CATCH_UP_MS - elapsedMs());
    return () => clearTimeout(timer);
  }

  // Until the answer for a new filter has come, only what stands above the statement stays on the screen.
  const isAsAsked = checked.answer?.value.asked === asked;
  const { list: shown, sums, marks: rowMarks } = (isAsAsked && checked.answer?.value) || {};
  const past = checked.answer?.value.past;
  const revised = past ? (
    <RevisionList
      {...past}
      onSearch={searchAll}
      onMore={() => setRevisionLimit(Math.max(PAGE_ROWS, 2 * past.newest.length))}
    />
  ) : (
    <p class="quiet small">Changes to past entries are not checked yet.</p>
  );
  const what = isRead ? inWords(filter, of === "donor" ? "gifts" : "entries") : "";
  const element = (
    <section>
      <div class="heading">
        <h2>Statement</h2>
        <FilterButton hasKinds={of === "fund"} />
        {isRead && (
          <SaveButton
            name={`openhand-${name}${inName(filter)}`}
            what={what}
            saved={(signal) => statementFile(scope, of, filter, signal)}
          />
        )}
      </div>
      {isRead ? <p class="quiet">{what}</p> : <p class="problem">{filter.message}</p>}
      {isRead && (
        <p class="totals">
          {sums && sums.totals.length > 0 && <Totals {...sums} of={of} />}
          {wantsTotals && !sums && <span class="quiet">No totals are proven yet.</span>}
          {!wantsTotals && (
            <button type="button" class="link" onClick={() => setTotalled(subject)}>
              Add these up
            </button>
          )}
        </p>
      )}
      {sums && <PartedNotice {...sums} of={of} onSearch={searchAll} />}
      {isRead && !shown && <p class="card empty">Waiting for proof of these entries…</p>}
      {shown && (shown.rows.length ? <Entries {...shown} marks={rowMarks} /> : <NoEntries past={past} />)}
      {shown?.hasMore && (
        <button type="button" class="wide" onClick={() => setLimit(2 * shown.rows.length)}>
          Show more
        </button>
      )}
    </section>
  );
  return {
    element,
    revised,
    isRead,
    searchAll,
    catchUp,
    checked: { ...checked, isPartial: checked.isPartial || !isAsAsked },
  };
}

/** No index is in order of size. So the largest are merged from the greatest amounts and the least, which are reversals. */
async function firstEntries(ask: Ask, where: Sql, filter: Filter, limit: number) {
  const asking = ledger.entries(ask, where, ordering(filter), limit);
  if (filter.order !== "largest") return asking;
  const reversals = ledger.entries(ask, sql`${where} AND entries.amount < 0`, sql`entries.amount`, limit);
  const [greatest, least] = await Promise.all([asking, reversals]);
  const size = ({ amount }: ledger.Entry) => (amount < 0n ? -amount : amount);
  const all = [...greatest.filter(({ amount }) => amount >= 0n), ...least];
  return all.sort((a, b) => Number(size(b) - size(a))).slice(0, limit);
}

function NoEntries({ past }: { past?: Revisions }) {
  if (!past) return <p class="card empty">Waiting for proof that none was deleted…</p>;
  return (
    <p class="card empty">
      {past.hasRewrites
        ? "Nothing matches now, but entries were changed or deleted. They are listed above."
        : "There are none in the ledger now. That too is proven."}
    </p>
  );
}

function Entries({ rows, funds, reversals, marks }: List & { marks?: Map<bigint, Mark> }) {
  const days: { date: string; entries: List["rows"] }[] = [];
  for (const entry of rows) {
    if (days.at(-1)?.date !== day(entry.at)) days.push({ date: day(entry.at), entries: [] });
    days.at(-1)?.entries.push(entry);
  }
  return (
    <div class="card days">
      {days.map(({ date, entries }, n) => (
        <div key={n}>
          <h3 class="day">{date}</h3>
          <ul class="rows entries">
            {entries.map((entry) => (
              <li key={`${entry.id}`}>
                <a href={`#/entry/${entry.id}`}>
                  <EntryLine
                    entry={entry}
                    fund={funds.find(({ id }) => id === entry.fund)}
                    names={entry.names}
                    mark={marks?.get(entry.id)}
                    isReversed={reversals.has(entry.id)}
                  />
                </a>
              </li>
            ))}
          </ul>
        </div>
      ))}
    </div>
  );
}

export function EntryLine({
  entry: { kind, amount, party, memo, category: categoryId },
  fund,
  names: { payee, category } = {},
  mark,
  isReversed,
}: {
  entry: ledger.Entry;
  fund?: ledger.Fund;
  names?: EntryNames;
  mark?: Mark;
  isReversed?: boolean;
}) {
  const [noun, whom] = [ledger.kindName(kind), { donation: "from donor", payment: "to payee" }[kind] ?? "with party"];
  const change = ledger.effect(kind, amount);
  const about = party && !fund ? ` ${whom} ${party}` : "";
  return (
    <>
      <span class="what">
        <bdi class="memo">{shownMemo(memo).trim() || noun}</bdi>
        <span class="quiet small">
          {amount < 0n ? `Reversal of a ${kind}` : noun}
          {payee ? <Named lead=" to " number={`payee ${party}`} {...payee} /> : about}
          {category && <Named lead=" · " number={`category ${categoryId}`} {...category} />}
        </span>
        {mark && <Tag mark={mark} />}
        {isErased(memo) && <Tag mark="Erased" />}
        {isReversed && <Tag mark="Reversed" />}
        {fund && <FundLabel fund={fund} />}
      </span>
      <span class={change.isIn ? "amount in" : "amount"}>{change.text}</span>
    </>
  );
}

function Named({ lead, number, name, isLate, now }: Naming & { lead: string; number: string }) {
  return (
    <>
      {lead}
      <bdi>{shownName(number, name)}</bdi>
      {(isLate || now) && <b> ({isLate ? "named later" : "since renamed"})</b>}
    </>
  );
}

function FilterButton({ hasKinds }: { hasKinds: boolean }) {
  const [here, [open, setOpen]] = [useCell(route), useState(false)];
  const given = (field: string) => here.query.get(field) ?? "";
  const draft = draftOf(`filter.${href(here)}`);
  function apply(fields: Fields) {
    const filter = parseFilter(new URLSearchParams(fields), hasKinds);
    if (filter instanceof Error) throw filter;
    location.hash = href(here, Object.fromEntries(FIELDS.map((field) => [field, fields[field] ?? ""])));
    draft.set(undefined);
    setOpen(false);
  }
  return (
    <>
      <button type="button" class={FIELDS.some(given) ? "pill on" : "pill"} onClick={() => setOpen(true)}>
        <Icon name="filter" /> Filter
      </button>
      {open && (
        <Sheet title="Filter the statement" onClose={() => setOpen(false)}>
          <Form class="stack" draft={draft} onSubmit={apply}>
            {hasKinds && (
              <Choice
                label="Show"
                name="kind"
                chosen={given("kind")}
                options={{ "": "All", donation: "Donations", payment: "Payments" }}
              />
            )}
            <div class="pair">
              <Field
                label="More than"
                name="over"
                inputMode="decimal"
                placeholder="any amount"
                defaultValue={given("over")}
              />
              <Field
                label="Up to"
                name="upto"
                inputMode="decimal"
                placeholder="any amount"
                defaultValue={given("upto")}
              />
              <Field label="First day (UTC)" name="since" type="date" defaultValue={given("since")} />
              <Field label="Last day (UTC)" name="until" type="date" defaultValue={given("until")} />
            </div>
            <Choice
              label="Order"
              name="order"
              chosen={given("order")}
              options={{ "": "Newest", oldest: "Oldest", largest: "Largest" }}
            />
            <div class="buttons">
              <button type="button" onClick={() => apply({})}>
                Clear
              </button>
              <button type="submit" class="primary">
                Apply
              </button>
            </div>
          </Form>
        </Sheet>
      )}
    </>
  );
}
