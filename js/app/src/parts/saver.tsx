import { useEffect, useRef, useState } from "preact/hooks";
import { sql, TrothError } from "troth";
import { type Saved, saveCsv, saveProof } from "../save";
import { trusted } from "../trust";
import { count, moment } from "../words";
import { useAction } from "./form";
import { Icon } from "./icon";
import { Sheet } from "./sheet";

interface Props {
  /** The file's name, without its block and its ending. */
  name: string;
  what: string;
  /** Says what is saved. It may have to ask the servers first. */
  saved(signal: AbortSignal): Saved | Promise<Saved>;
}

export function SaveButton(props: Props) {
  const [open, setOpen] = useState(false);
  return (
    <>
      <button type="button" class="pill" onClick={() => setOpen(true)}>
        <Icon name="save" /> Save
      </button>
      {open && (
        <Sheet title="Save this answer" onClose={() => setOpen(false)}>
          <Saver {...props} />
        </Sheet>
      )}
    </>
  );
}

/** A page can show the last known state, but a file must be current. */
async function explainHalt(error: unknown, signal: AbortSignal): Promise<never> {
  if (!(error instanceof TrothError && error.kind === "timeout")) throw error;
  const asking = trusted.phone.queryOrLastKnown(sql`SELECT id FROM funds LIMIT 1`, { signal });
  const answer = await asking.catch(() => undefined);
  if (!answer || !("lastKnown" in answer)) throw error;
  const since = moment(answer.lastKnown.time);
  throw new Error(`no server has proven anything newer than ${since}, and only a current answer can be saved`);
}

function Saver({ name, what, saved }: Props) {
  const [{ run, busy, problem }, [said, say]] = [useAction(), useState("")];
  const stop = useRef(new AbortController()).current;
  useEffect(() => () => stop.abort(), []);

  const progress = (rows: number) => say(`Checked ${count(rows, "row")} so far. Close this to stop.`);
  async function save(as: typeof saveCsv) {
    if (!navigator.onLine) throw new Error("this phone is offline. Try again once it is back");
    say("Fetching and checking every row. Close this to stop.");
    const saving = async () => as(name, await saved(stop.signal), stop.signal, progress);
    const { rows, remark = "" } = await saving()
      .catch((error) => explainHalt(error, stop.signal))
      .finally(() => say(""));
    say(`Saved ${count(rows, "row")}, all checked on this phone. ${remark}`.trim());
  }
  return (
    <div class="stack">
      <p class="quiet">{what}. The file has every row, not only those on the screen.</p>
      <button type="button" class="option" aria-disabled={busy} onClick={() => busy || run(() => save(saveCsv))}>
        <b>As CSV</b>
        <span>For a spreadsheet</span>
      </button>
      <button type="button" class="option" aria-disabled={busy} onClick={() => busy || run(() => save(saveProof))}>
        <b>With its proof</b>
        <span>
          Anyone can check it later, offline, with <code>troth verify</code>
        </span>
      </button>
      <p role="status">{said}</p>
      {problem}
    </div>
  );
}
