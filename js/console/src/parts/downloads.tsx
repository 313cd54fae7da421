// Saving asks anew for every row. Nothing is handed over until the last page has been verified.

import { useEffect, useRef, useState } from "preact/hooks";
import type { Sql } from "troth";
import { count, csvCell, csvLine, download, grouped, Icon, useAction } from "../from-app";
import { client, noteFailures } from "../network";
import { csvValue } from "../values";
import { askAgain } from "../verified";

interface Saved {
  contents: BlobPart[];
  rows: number;
  block: bigint;
}

type Save = (statement: Sql, signal: AbortSignal, tell: (progress: string) => void) => Promise<Saved>;

export function Downloads({ name, statement }: { name: string; statement: Sql }) {
  const [{ run, busy, problem }, [news, setNews]] = [useAction(), useState("")];
  const stop = useRef<AbortController>(undefined);
  useEffect(() => () => stop.current?.abort(), []);

  async function save(how: Save, ending: string) {
    stop.current = new AbortController();
    const { signal } = stop.current;
    setNews("Verifying every row…");
    try {
      const { contents, rows, block } = await how(statement, signal, setNews);
      const file = `${name.replace(/[^\p{L}\p{N}_]+/gu, "-")}-block-${block}.${ending}`;
      download(file, new Blob(contents, { type: "application/octet-stream" }));
      // The file may be newer than the screen.
      askAgain();
      const use = ending === "proof" ? " Anyone can check it with troth verify." : "";
      setNews(`Saved ${count(rows, "row")} as of block ${grouped(block)}.${use}`);
    } catch (error) {
      setNews("Nothing was saved.");
      noteFailures(error);
      if (!signal.aborted) throw error;
    }
  }
  const button = (label: string, how: Save, ending: string) => (
    <button type="button" class="pill" aria-disabled={busy} onClick={() => busy || run(() => save(how, ending))}>
      <Icon name="save" /> {label}
    </button>
  );
  return (
    <div class="row">
      {button("Save as CSV", csv, "csv")}
      {button("Save the proof", proof, "proof")}
      <span class="quiet small" role="status">
        {news}
      </span>
      {busy && (
        <button type="button" class="link" onClick={() => stop.current?.abort()}>
          Stop
        </button>
      )}
      {problem}
    </div>
  );
}

const csv: Save = async (statement, signal, tell) => {
  // The byte order mark tells spreadsheets that this is UTF-8.
  const saved: Saved = { contents: ["\ufeff"], rows: 0, block: 0n };
  for await (const page of client.pages(statement, { signal, cached: false })) {
    const { columns, rows, warrant } = page;
    if (saved.contents.length === 1) saved.contents.push(csvLine(columns.map(({ name }) => csvCell("", name))));
    saved.contents.push(new Blob(rows.map((row) => csvLine(columns.map((one) => csvValue(one, row[one.name]))))));
    saved.rows += rows.length;
    saved.block = warrant?.asOf ?? saved.block;
    noteFailures(page);
    tell(`Verified ${count(saved.rows, "row")} so far…`);
  }
  return saved;
};

const proof: Save = async (statement, signal) => {
  const answer = await client.query(statement, { signal, keepProof: true, cached: false });
  noteFailures(answer.warrant);
  return { contents: [answer.proof ?? ""], rows: answer.rows.length, block: answer.warrant.asOf };
};
