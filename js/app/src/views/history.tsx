import { type Sql, sql } from "troth";
import { columnsOf } from "../aliases";
import { replacements } from "../arrivals";
import { useCell } from "../cell";
import { type Ask, useChecked } from "../checked";
import { countryName } from "../countries";
import { isLate } from "../cutoffs";
import { erasedOn, isErased, markOf, shownMemo, type Text } from "../erasure";
import * as ledger from "../ledger";
import { grouped, money } from "../money";
import { charityNames, type EntryNames, hasNames, type Naming, withNames } from "../names";
import { numbered } from "../parts/fund-label";
import { Page } from "../parts/page";
import { Tag } from "../parts/revisions";
import { SaveButton } from "../parts/saver";
import { Stamp } from "../parts/stamp";
import { reversalsOf } from "../reversals";
import { type Writer, writers } from "../revisions";
import { route } from "../route";
import { day, moment } from "../words";
import { LazyReverser } from "./lazy";

/** A row's fields, by the names that people read. */
type Facts = Record<string, string>;

/** `deleter` is set on a version that was deleted. */
type Traced = ledger.Version & { deleter?: Writer };

/** Every version of a row, newest first. `text` is its column of text. It must be the first statement of its question. */
async function trace<Row>(ask: Ask, table: Sql, id: bigint, text: string): Promise<(Row & Traced)[]> {
  const rows = await ask<Row & ledger.Version>(() => ledger.everyVersion(table, id, markOf(`t.${text}`)));
  const deletions = rows.flatMap(({ until }, n) => (until !== null && isDeleted(rows, n) ? [{ version: until }] : []));
  const writerOf = await writers(ask, deletions);
  return rows.map((row) => ({ ...row, deleter: row.until === null ? undefined : writerOf(row.until) }));
}

const isDeleted = (rows: ledger.Version[], n: number) =>
  rows[n]?.until !== null && rows[n - 1]?.since !== rows[n]?.until;

function withName(number: string | bigint, naming?: Naming): string {
  const late = naming?.isLate ? ", named only after this was recorded" : "";
  const now = isErased(naming?.now) ? `, to a name that was ${erasedOn(naming.now)}` : ` ${naming?.now}`;
  return numbered(`${number}${late}`, naming?.name) + (naming?.now ? `. Since renamed${now}` : "");
}

export function EntryHistory({ id }: { id: bigint }) {
  type Stored = ledger.Entry & { category: bigint; country: bigint };
  type Row = Stored & Traced & { names: EntryNames };
  const history = useChecked(async (ask) => {
    const versions = (await trace<Stored>(ask, sql`entries`, id, "memo")).map((row) => ({
      ...row,
      version: row.since,
    }));
    const reversible = versions.find(({ until, amount }) => until === null && amount > 0n);
    const [fundIds, owners] = [versions.map(({ fund }) => fund), versions.map(({ charity }) => charity)];
    const [rows, reversals, funds, charities, hasCountryCodes, replaced] = await Promise.all([
      withNames(ask, versions),
      reversalsOf(ask, reversible ? [reversible] : []),
      ledger.fundsNumbered(ask, fundIds),
      charityNames(ask, owners),
      hasNames(),
      replacements(ask, sql`id = ${id}`, versions),
    ]);
    return { rows, reversible, reversals: reversals.get(id), funds, charities, hasCountryCodes, replaced };
  }, "");
  const { rows, reversible, reversals, funds, charities, hasCountryCodes, replaced } = history.answer?.value ?? {};
  const facts = (row: Row): Facts => ({
    Kind: ledger.kindName(row.kind),
    Amount: money(row.amount),
    Date: moment(row.at),
    Memo: shownMemo(row.memo),
    "From or to": row.party
      ? withName(`${{ donation: "Donor", payment: "Payee" }[row.kind] ?? "Party"} ${row.party}`, row.names.payee)
      : "Unknown",
    Fund: numbered(row.fund, funds?.find(({ id }) => id === row.fund)?.name),
    Charity: numbered(row.charity, charities?.get(row.charity)),
    Category: withName(row.category, row.names.category),
    Country: !hasCountryCodes
      ? `${row.country}`
      : row.country
        ? numbered(row.country, countryName(row.country))
        : "Unknown",
  });
  const [last] = rows ?? [];
  // A late change to an entry is listed as that.
  const first = rows?.findLast(({ charity }) => charity === last?.charity);
  const isBackDated = !!first?.written && !Number.isNaN(+first.at) && isLate(first.at, first.written);
  const change = last && ledger.effect(last.kind, last.amount);
  return (
    <Page
      title={`Entry ${id}`}
      back={last ? [`#/fund/${last.fund}`, `Fund ${last.fund}`] : ["#/", "Funds"]}
      share={useCell(route)}
    >
      <Stamp of={history}>
        {last?.until === null && (
          <div class="card">
            <p class={change?.isIn ? "figure in" : "figure"}>{change?.text}</p>
            {isBackDated && <Tag mark="Back-dated" />}
            <FactList facts={{ ...facts(last), Amount: "" }} />
          </div>
        )}
        {reversals?.map((reversal) => (
          <p class="notice" key={`${reversal.id}`}>
            <a href={`#/entry/${reversal.id}`}>Reversed by an entry dated {day(reversal.at)}</a>
          </p>
        ))}
        {reversals && reversals.length > 1 && (
          <p class="problem">It was reversed {reversals.length} times, and the totals count every reversal.</p>
        )}
        {typeof last?.reverses === "bigint" && (
          <p class="notice">
            <a href={`#/entry/${last.reverses}`}>This reverses entry {`${last.reverses}`}</a>
          </p>
        )}
        {replaced?.map(({ version, before }) => (
          <p key={`${version}`} class="notice">
            <a href={`#/entry/${before.id}`}>The transaction that recorded this deleted entry {`${before.id}`}</a>
          </p>
        ))}
        {reversible && !reversals && <LazyReverser entry={reversible} />}
        {rows && <Versions rows={rows} facts={facts} name={`entry-${id}`} table={sql`entries`} id={id} />}
      </Stamp>
    </Page>
  );
}

export function FundHistory({ id }: { id: bigint }) {
  type Row = ledger.Fund & { budget: bigint };
  const history = useChecked((ask) => trace<Row>(ask, sql`funds`, id, "name"), "");
  const facts = (row: Row & Traced): Facts => ({
    Name: isErased(row.name) ? `(Name ${erasedOn(row.name)})` : row.name,
    Charity: `${row.charity}`,
    Budget: money(row.budget),
  });
  const rows = history.answer?.value;
  return (
    <Page title={`Fund ${id}`} back={[`#/fund/${id}`, "Statement"]} share={useCell(route)}>
      <Stamp of={history}>
        {rows && <Versions rows={rows} facts={facts} name={`fund-${id}`} table={sql`funds`} id={id} />}
      </Stamp>
    </Page>
  );
}

/** `rows` are newest first. */
function Versions<Row extends Traced & { memo?: Text; name?: Text }>(props: {
  rows: Row[];
  facts(row: Row): Facts;
  name: string;
  table: Sql;
  id: bigint;
}) {
  const { rows, facts, name, table, id } = props;
  async function saved(signal: AbortSignal) {
    const { savedName, marksOf } = await columnsOf(table, signal);
    return { statement: ledger.everyVersion(table, id, marksOf(sql`t`), savedName) };
  }
  if (!rows.length) return <p class="card empty">The ledger has never held a row with this number.</p>;
  return (
    <section>
      <div class="heading">
        <h2>History</h2>
        <SaveButton name={`openhand-${name}-history`} what="Every version of this row" saved={saved} />
      </div>
      <ol class="card timeline">
        {rows.flatMap((row, n) => {
          const before = rows[n + 1]?.until === row.since ? rows[n + 1] : undefined;
          const text = row.memo ?? row.name;
          return [
            isDeleted(rows, n) && (
              <li key={`${row.since} deleted`}>
                <b class="problem">Deleted</b>
                <p class="quiet small">
                  <Written block={row.ended ?? 0n} by={row.deleter} />. It counts in no total.
                </p>
              </li>
            ),
            <li key={`${row.since}`}>
              <b>{before ? "Changed" : "Recorded"}</b>
              <p class="quiet small">
                {row.written && row.writer !== null ? (
                  <Written block={row.height} by={{ at: row.written, charity: row.writer, staff: row.staff }} />
                ) : (
                  "When the network was founded"
                )}
              </p>
              {isErased(text) && (
                <p class="small">
                  <Tag mark="Erased" /> Its {row.memo ? "memo" : "name"} was erased on {moment(text.erasedAt)}.
                </p>
              )}
              {(before || row.until !== null || "budget" in row) && (
                <FactList facts={facts(row)} before={before && facts(before)} />
              )}
            </li>,
          ];
        })}
      </ol>
    </section>
  );
}

function Written({ block, by }: { block: bigint; by?: Writer }) {
  if (!by) return <>In block {grouped(block)}</>;
  return (
    <>
      {moment(by.at)}, in block {grouped(block)}, by charity {`${by.charity}`}
      {by.staff && <bdi> ({by.staff})</bdi>}
    </>
  );
}

/** With `before`, only what has changed. */
function FactList({ facts, before }: { facts: Facts; before?: Facts }) {
  const shown = Object.entries(facts).filter(([name, value]) => value !== (before ? before[name] : ""));
  if (before && !shown.length) return <p class="small">None of the values that this app shows is different.</p>;
  return (
    <dl class="facts">
      {shown.map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>
            <bdi>{value || "nothing"}</bdi>
            {before && (
              <span class="was small quiet">
                {" "}
                was <bdi>{before[name] || "nothing"}</bdi>
              </span>
            )}
          </dd>
        </div>
      ))}
    </dl>
  );
}
