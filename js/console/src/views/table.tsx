import { type AnyRow, sql, TrothError } from "troth";
import type { Table } from "troth/governance";
import { markedColumns, withMarks } from "../erasure";
import { count, grouped, href, iso, parseNumber, type Route } from "../from-app";
import { queryLink, tableLink } from "../links";
import { after, at, orderBy, PAGE_ROWS, placeOf } from "../paging";
import { Downloads } from "../parts/downloads";
import { Grid, type GridColumn } from "../parts/grid";
import { Page, Segments } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { identifier, quoted } from "../values";
import { type Asker, asOfHeight, useVerified } from "../verified";
import { schemaOf } from "./tables";

/** The link may name the `tab`, an earlier `block`, the `row` whose history is shown, and the row that a page comes `after`. */
export function TableView({ here }: { here: Route }) {
  const [name, tab] = [here.query.get("name") ?? "", here.query.get("tab")];
  const View = tab === "history" ? History : tab === "structure" ? Structure : Rows;
  return (
    <Page
      title={name}
      back={["#/", "Tables"]}
      action={
        <a class="button pill" href={queryLink(`SELECT * FROM ${quoted(name)}`)}>
          Query it
        </a>
      }
    >
      <Segments
        label="Views of the table"
        links={[
          [tableLink(name), "Rows", View === Rows],
          [tableLink(name, { tab: "history" }), "History", View === History],
          [tableLink(name, { tab: "structure" }), "Structure", View === Structure],
        ]}
      />
      <View here={here} name={name} />
    </Page>
  );
}

interface Props {
  here: Route;
  name: string;
}

async function tableCalled(ask: Asker, name: string): Promise<Table> {
  const table = (await schemaOf(ask)).tables.find((one) => one.name === name);
  if (!table) throw new TrothError("invalid", "This network has no table of that name.");
  return table;
}

function Rows({ here, name }: Props) {
  const block = parseNumber(here.query.get("block") ?? "");
  const past = block === undefined ? undefined : asOfHeight(block);
  const verified = useVerified(async (ask) => {
    const table = await tableCalled(ask, name);
    const { primaryKey } = table;
    const [page, all] = await Promise.all([
      ask.query(
        (
          asOf,
        ) => sql`SELECT ${withMarks(table)} FROM ${identifier(name)} ${past ?? asOf} WHERE ${after(here.query.get("after"), primaryKey)}
          ORDER BY ${orderBy(primaryKey)} LIMIT ${PAGE_ROWS + 1}`,
      ),
      ask.query<{ count: bigint }>((asOf) => sql`SELECT count(*) AS count FROM ${identifier(name)} ${past ?? asOf}`),
    ]);
    return { ...page, table, primaryKey, total: all.rows[0]?.count ?? 0n };
  }, href(here));

  return (
    <>
      {past && (
        <p>
          These are the rows as they were in block {grouped(`${block}`)}. <a href={tableLink(name)}>Show the present</a>
        </p>
      )}
      <Stamp of={verified}>
        {({ columns, rows, table, primaryKey, total }) => {
          const history = (row: AnyRow) => (
            <a href={tableLink(name, { tab: "history", row: placeOf(row, primaryKey) })}>History</a>
          );
          return (
            <>
              <Downloads
                name={name}
                statement={sql`SELECT ${withMarks(table)} FROM ${identifier(name)} ${past ?? sql``}`}
              />
              <Grid
                label="Rows"
                columns={[...markedColumns(table, columns), { name: "Versions", cell: history }]}
                rows={rows.slice(0, PAGE_ROWS)}
              />
              <Pager here={here} rows={rows} order={primaryKey} about={`The table has ${count(total, "row")}.`} />
            </>
          );
        }}
      </Stamp>
    </>
  );
}

interface Receipt {
  _since: bigint;
  member: bigint | null;
  at: Date;
}

function History({ here, name }: Props) {
  const row = here.query.get("row");
  const verified = useVerified(async (ask) => {
    const table = await tableCalled(ask, name);
    const { primaryKey } = table;
    const order = ["_since", ...primaryKey];
    const versions = sql`SELECT _since, _until, height(_since) AS _since_block, height(_until) AS _until_block, ${withMarks(table)}
      FROM ${identifier(name)} FOR SYSTEM_TIME ALL WHERE ${at(row, primaryKey)}`;
    const { columns, rows } = await ask.query(
      () =>
        sql`${versions} AND ${after(here.query.get("after"), order)} ORDER BY ${orderBy(order)} LIMIT ${PAGE_ROWS + 1}`,
    );
    // A receipt never changes, and has the version of its transaction.
    const written = [...new Set(rows.flatMap((one) => [one._since ?? 0n, one._until ?? 0n])), 0n];
    const receipts = await ask.query<Receipt>(
      () => sql`SELECT _since, member, at FROM troth_receipts WHERE _since IN (${sql.list(written)})`,
    );
    return { columns: columns.slice(4), rows, table, order, versions, receipts: receipts.rows };
  }, href(here));

  const event = (name: string, version: "_since" | "_until", receipts: Receipt[]): GridColumn<AnyRow> => ({
    name,
    cell(row) {
      if (row[version] === null) return <span class="tag good">Current</span>;
      const [block, receipt] = [`${row[`${version}_block`]}`, receipts.find((one) => one._since === row[version])];
      return (
        <>
          <a href={href(here, { tab: "", row: "", after: "", block })}>
            {block === "0" ? "At the founding" : `Block ${grouped(block)}`}
          </a>
          {receipt && (
            <div class="quiet small">
              {iso(receipt.at)}
              {receipt.member !== null && `, member ${receipt.member}`}
            </div>
          )}
        </>
      );
    },
  });
  return (
    <Stamp of={verified}>
      {({ columns, rows, table, order, versions, receipts }) => (
        <>
          <Downloads name={`${name}-history`} statement={versions} />
          <Grid
            label="Versions"
            columns={[
              event("Written", "_since", receipts),
              event("Replaced or deleted", "_until", receipts),
              ...markedColumns(table, columns),
            ]}
            rows={rows.slice(0, PAGE_ROWS)}
          />
          <Pager
            here={here}
            rows={rows}
            order={order}
            about={`These are the versions of ${row ? "one row" : "all rows"}, with the last written first.`}
          />
        </>
      )}
    </Stamp>
  );
}

/** `rows` has one more than a page if another follows. */
function Pager({ here, rows, order, about }: { here: Route; rows: AnyRow[]; order: string[]; about: string }) {
  const last = rows.length > PAGE_ROWS && rows[PAGE_ROWS - 1];
  return (
    <div class="row">
      <span class="quiet small grow">{about}</span>
      {here.query.has("after") && (
        <a class="button pill" href={href(here, { after: "" })}>
          First page
        </a>
      )}
      {last && (
        <a class="button pill" href={href(here, { after: placeOf(last, order) })}>
          Next page
        </a>
      )}
    </div>
  );
}

function Structure({ name }: Props) {
  const verified = useVerified((ask) => tableCalled(ask, name), name);
  const list = (title: string, lines: string[]) =>
    lines.length > 0 && (
      <section>
        <h2>{title}</h2>
        <ul class="card lines">
          {lines.map((line) => (
            <li>
              <bdi>{line}</bdi>
            </li>
          ))}
        </ul>
      </section>
    );
  return (
    <Stamp of={verified}>
      {({ comment, columns, primaryKey, rules, indexes }) => (
        <>
          {comment && <bdi>{comment}</bdi>}
          <Grid
            label="Columns"
            rows={columns}
            columns={[
              { name: "Column", cell: (one) => <bdi class="text">{one.name}</bdi> },
              { name: "Type", cell: (one) => <bdi class="text">{one.type}</bdi> },
              {
                name: "Required",
                cell: (one) => (primaryKey.includes(one.name) ? "Primary key" : one.nullable ? "No" : "Yes"),
              },
              { name: "Comment", cell: (one) => <bdi class="text">{one.comment}</bdi> },
            ]}
          />
          {list("Constraints", rules)}
          {list("Indexes", indexes)}
        </>
      )}
    </Stamp>
  );
}
