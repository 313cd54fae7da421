import { type Sql, sql } from "troth";
import { useCell } from "../cell";
import { useChecked } from "../checked";
import * as ledger from "../ledger";
import { grouped, money, signedMoney } from "../money";
import { Page } from "../parts/page";
import { Reverser } from "../parts/reverser";
import { SaveButton } from "../parts/saver";
import { Stamp } from "../parts/stamp";
import { route } from "../route";
import { day, moment } from "../words";

/** A row's fields, by the names that people read. */
type Facts = Record<string, string>;

export function EntryHistory({ id }: { id: bigint }) {
  type Row = ledger.Entry & ledger.Version & { category: bigint; country: bigint };
  const statement = ledger.everyVersion(sql`entries`, id);
  const history = useChecked(async (ask) => {
    const rows = await ask<Row>(() => statement);
    // `reverses` is null only under closed books, and only for an entry that is not itself a reversal.
    const reversible = rows.find(({ until, reverses }) => until === null && reverses === null);
    const [reversal] = reversible ? await ledger.entriesReversing(ask, reversible) : [];
    return { rows, reversible, reversal };
  }, "");
  const facts = (row: Row): Facts => ({
    Kind: row.kind === "donation" ? "Donation" : "Payment",
    Amount: money(row.amount),
    Date: moment(row.at),
    Memo: row.memo,
    "From or to": row.party ? `${row.kind === "donation" ? "Donor" : "Payee"} ${row.party}` : "Unknown",
    Fund: `${row.fund}`,
    Charity: `${row.charity}`,
    Category: `${row.category}`,
    Country: `${row.country}`,
  });
  const { rows, reversible, reversal } = history.answer?.value ?? {};
  const [last] = rows ?? [];
  const change = last ? ledger.effect(last.kind, last.amount) : 0n;
  return (
    <Page
      title={`Entry ${id}`}
      back={last ? [`#/fund/${last.fund}`, `Fund ${last.fund}`] : ["#/", "Funds"]}
      share={useCell(route)}
    >
      <Stamp of={history}>
        {last?.until === null && (
          <div class="card">
            <p class={change > 0n ? "figure in" : "figure"}>{signedMoney(change)}</p>
            <FactList facts={{ ...facts(last), Amount: "" }} />
          </div>
        )}
        {reversal && (
          <p class="notice">
            <a href={`#/entry/${reversal.id}`}>Reversed by an entry dated {day(reversal.at)}</a>
          </p>
        )}
        {typeof last?.reverses === "bigint" && (
          <p class="notice">
            <a href={`#/entry/${last.reverses}`}>This reverses entry {`${last.reverses}`}</a>
          </p>
        )}
        {reversible && !reversal && <Reverser entry={reversible} />}
        {rows && <Versions rows={rows} facts={facts} name={`entry-${id}`} statement={statement} />}
      </Stamp>
    </Page>
  );
}

export function FundHistory({ id }: { id: bigint }) {
  type Row = ledger.Fund & ledger.Version & { budget: bigint };
  const statement = ledger.everyVersion(sql`funds`, id);
  const history = useChecked((ask) => ask<Row>(() => statement), "");
  const facts = (row: Row): Facts => ({ Name: row.name, Charity: `${row.charity}`, Budget: money(row.budget) });
  const rows = history.answer?.value;
  return (
    <Page title={`Fund ${id}`} back={[`#/fund/${id}`, "Statement"]} share={useCell(route)}>
      <Stamp of={history}>
        {rows && <Versions rows={rows} facts={facts} name={`fund-${id}`} statement={statement} />}
      </Stamp>
    </Page>
  );
}

/** `rows` are newest first. */
function Versions<Row extends ledger.Version>(props: {
  rows: Row[];
  facts(row: Row): Facts;
  name: string;
  statement: Sql;
}) {
  const { rows, facts, name, statement } = props;
  if (!rows.length) return <p class="card empty">The ledger has never held a row with this number.</p>;
  return (
    <section>
      <div class="heading">
        <h2>History</h2>
        <SaveButton name={`openhand-${name}-history`} what="Every version of this row" statement={statement} />
      </div>
      <ol class="card timeline">
        {rows.flatMap((row, n) => {
          const before = rows[n + 1]?.until === row.since ? rows[n + 1] : undefined;
          const isDeleted = row.until !== null && rows[n - 1]?.since !== row.until;
          return [
            isDeleted && (
              <li key={`${row.since} deleted`}>
                <b class="problem">Deleted</b>
                <p class="quiet small">In block {grouped(row.ended ?? 0n)}. It counts in no total.</p>
              </li>
            ),
            <li key={`${row.since}`}>
              <b>{before ? "Changed" : "Recorded"}</b>
              <p class="quiet small">
                {row.written
                  ? `${moment(row.written)}, in block ${grouped(row.height)}`
                  : "When the network was founded"}
                {row.writer !== null && `, by charity ${row.writer}`}
                {row.staff && <bdi> ({row.staff})</bdi>}
              </p>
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
