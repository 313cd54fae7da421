import { useLayoutEffect, useRef } from "preact/hooks";
import { type AnyRow, type Column, sql, TrothError } from "troth";
import { count, grouped, type Route } from "../from-app";
import { queryLink } from "../links";
import { client, noteFailures } from "../network";
import { Notice } from "../parts/alerts";
import { Chart } from "../parts/chart";
import { Downloads } from "../parts/downloads";
import { Grid, plainColumn } from "../parts/grid";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { isEmpty } from "../values";
import { type Asker, askAgain, useVerified } from "../verified";
import { schemaOf } from "./tables";

const ROWS_MAX = 1000;

/** The query is in the link, and runs when that is opened. So this view takes no writes. */
export function QueryView({ here }: { here: Route }) {
  const text = here.query.get("q") ?? "";
  const box = useRef<HTMLTextAreaElement>(null);
  useLayoutEffect(() => {
    if (box.current) box.current.value = text;
  }, [text]);
  function run() {
    const typed = box.current?.value.trim() ?? "";
    if (typed === text) askAgain();
    else location.hash = queryLink(typed);
  }
  return (
    <Page title="SQL">
      <textarea
        ref={box}
        class="code"
        aria-label="Query"
        placeholder="SELECT member, used_bytes FROM troth_quotas"
        rows={Math.max(4, text.split("\n").length)}
        spellcheck={false}
        autocapitalize="off"
        onKeyDown={(event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && run()}
      />
      <div class="row">
        <button type="button" class="primary" onClick={run}>
          Run
        </button>
        <span class="quiet small">Ctrl+Enter runs it too. This page's link then holds the query.</span>
      </div>
      {text && <Result key={text} here={here} text={text} />}
    </Page>
  );
}

function Result({ here, text }: { here: Route; text: string }) {
  const verified = useVerified((ask) => firstRows(ask, text), text);
  return (
    <Stamp of={verified}>
      {({ columns, rows, isWhole, mayShowErased }) => (
        <>
          {!isWhole && (
            <Notice>
              The answer has more than these {grouped(`${ROWS_MAX}`)} rows. They are verified, but the rest is not shown
              or charted. Save it to get every row.
            </Notice>
          )}
          {isWhole && <Chart here={here} columns={columns} rows={rows} />}
          {mayShowErased && (
            <p class="quiet small">
              An erased value reads as empty here. Select <code>erased_at(column)</code> to tell it from one that was
              left empty.
            </p>
          )}
          <Downloads name="answer" statement={sql.raw(text)} />
          <Grid label="Answer" columns={columns.map(plainColumn)} rows={rows} />
          {isWhole && <p class="quiet small">The answer has {count(rows.length, "row")}, and is complete.</p>}
        </>
      )}
    </Stamp>
  );
}

/** It stops early, since an answer may be larger than the page's memory. */
async function firstRows(ask: Asker, text: string) {
  const { signal, cite } = ask;
  let [columns, rows]: [Column[], AnyRow[]] = [[], []];
  try {
    for await (const page of client.pages(sql.raw(text), { signal, cached: false })) {
      [columns, rows] = [page.columns, rows.concat(page.rows)];
      noteFailures(page);
      if (page.warrant) cite(page.warrant);
      if (rows.length > ROWS_MAX) break;
    }
  } catch (error) {
    if (!(error instanceof TrothError && error.message.startsWith("this is not a query"))) throw error;
    throw new TrothError("invalid", "This box takes only queries. To write, use troth sql.");
  }
  const hasEmpty = rows.some((row) => Object.values(row).some(isEmpty));
  const mayShowErased =
    hasEmpty && (await schemaOf(ask)).tables.some((table) => table.columns.some((one) => one.isErasable));
  return { columns, rows: rows.slice(0, ROWS_MAX), isWhole: rows.length <= ROWS_MAX, mayShowErased };
}
