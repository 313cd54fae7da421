import { useLayoutEffect, useState } from "preact/hooks";
import { Cell, useCell } from "../cell";
import type { Draft, Fields } from "../draft";
import { parseDay } from "../filter";
import type { Kind } from "../ledger";
import { entryDraft, fieldsOf } from "../staff/entry";
import { isRefused, send } from "../staff/outbox";
import { PARTY } from "../staff/party";
import { addSlip, discardSlip, kept, type Recording, type Slip, type Staff } from "../staff/store";
import { day, trouble } from "../words";
import { EntrySheet } from "./entry-sheet";
import { Undo } from "./undo";

const KINDS = ["donation", "payment"] as const;

/**
 * Storing an entry can take seconds, and no other may be begun meanwhile: it would be the same payment with a new id.
 * This outlives the sheet and the view, since either may be closed in that time.
 */
const recording = new Cell<{ busy?: boolean; error?: unknown }>({});

/** It is set to have the form for this kind opened. */
const reopened = new Cell<Kind | undefined>(undefined);

/** Moves a refused entry back into the form. The draft is written first, so that a page which closes loses nothing. */
export async function amend(slip: Slip, staff: Staff) {
  const { kind } = slip.entry;
  const draft = entryDraft(kind);
  if (isUnfinished(draft)) throw new Error(`first finish the unfinished ${kind}, or throw it away`);
  draft.set(fieldsOf(slip, staff));
  const stored = await discardSlip(slip);
  // Another tab may have sent it again meanwhile.
  if (stored && !isRefused(stored) && stored.progress.status !== "draft") draft.set(undefined);
  else reopened.set(kind);
}

/** Begins and records entries. It stays on the page while the phone may not write, so that no typed text is lost. */
export function Recorder({ staff }: { staff: Staff }) {
  const [kind, setKind] = useState<Kind>();
  const [isResumed, setResumed] = useState(false);
  // The draft may be all that is left of a refused entry, so throwing it away can always be undone.
  const [thrown, setThrown] = useState<{ kind: Kind; fields?: Fields }>();
  const { busy, error } = useCell(recording);
  const isAuthorised = staff.grant?.revoked === false;
  const canRecord = isAuthorised && staff.funds.length > 0;

  // A sheet that stayed open after another tab had taken its entry over would record that entry a second time.
  useLayoutEffect(() => {
    const draft = kind && entryDraft(kind);
    const close = () => setKind(undefined);
    draft?.addEventListener("taken", close);
    return () => draft?.removeEventListener("taken", close);
  }, [kind]);

  useLayoutEffect(() => {
    const reopen = () => reopened.value && begin(reopened.value);
    reopened.addEventListener("change", reopen);
    return () => reopened.removeEventListener("change", reopen);
  }, []);

  async function record({ entry, newPayee, namesakes }: Recording) {
    if (recording.value.busy) return;
    recording.set({ busy: true });
    const draft = entryDraft(entry.kind);
    draft.set({ ...draft.value, row: `${entry.id}` });
    try {
      await addSlip(staff.key, { entry, newPayee, namesakes });
    } catch (error) {
      return recording.set({ error });
    }
    draft.set(undefined);
    setKind(undefined);
    recording.set({});
    send();
  }
  function begin(kind: Kind) {
    if (recording.value.busy) return;
    recording.set({});
    if (!isUnfinished(entryDraft(kind))) entryDraft(kind).set(undefined);
    setResumed(!!entryDraft(kind).value);
    setKind(kind);
  }
  function throwAway(kind: Kind) {
    setThrown({ kind, fields: entryDraft(kind).value });
    entryDraft(kind).set(undefined);
  }
  function restart(kind: Kind) {
    throwAway(kind);
    begin(kind);
  }
  function undo({ kind: own, fields }: { kind: Kind; fields?: Fields }) {
    if (isUnfinished(entryDraft(own)))
      throw new Error(`first finish the ${own} that you have begun since, or clear it`);
    entryDraft(own).set(fields);
    setThrown(undefined);
    if (kind) begin(own);
  }
  const undoing = (what: string) => thrown && <Undo what={what} onUndo={() => undo(thrown)} />;
  const problem = !!error && (
    <p class="problem" role="alert">
      The entry was not recorded. {trouble(error)}
    </p>
  );

  return (
    <>
      {isAuthorised && !canRecord && <p class="card empty">This charity has no fund to record anything in.</p>}
      {canRecord && (
        <div class="buttons">
          {KINDS.map((kind) => (
            <button key={kind} type="button" class="primary" disabled={busy} onClick={() => begin(kind)}>
              Record a {kind}
            </button>
          ))}
        </div>
      )}
      {!kind && busy && <p role="status">The last entry is still being recorded.</p>}
      {!kind && problem}
      {!kind &&
        !busy &&
        KINDS.map((kind) => (
          <Unfinished key={kind} kind={kind} onThrowAway={throwAway} onContinue={canRecord ? begin : undefined} />
        ))}
      {!kind && !busy && undoing(`The unfinished ${thrown?.kind} was thrown away.`)}
      {kind && (
        <EntrySheet
          kind={kind}
          staff={staff}
          draft={entryDraft(kind)}
          busy={busy}
          problem={problem}
          undoing={thrown?.kind === kind && undoing("The form was emptied.")}
          onRecord={record}
          onRestart={isResumed ? () => restart(kind) : undefined}
          onClose={() => setKind(undefined)}
        />
      )}
    </>
  );
}

function Unfinished(props: { kind: Kind; onThrowAway(kind: Kind): void; onContinue?(kind: Kind): void }) {
  const { kind, onThrowAway, onContinue } = props;
  const draft = entryDraft(kind);
  const { amount, date, party, memo } = useCell(draft) ?? {};
  if (!isUnfinished(draft)) return null;
  const at = parseDay(date ?? "");
  return (
    <div class="card stack unfinished">
      <div>
        <b>An unfinished {kind}</b>
        <p class="quiet small">
          {[amount, at && day(at), party && `${PARTY[kind]} ${party}`].filter(Boolean).join(" · ")}
        </p>
        <bdi>{memo}</bdi>
      </div>
      <div class="buttons">
        <button type="button" onClick={() => onThrowAway(kind)}>
          Throw it away
        </button>
        {onContinue && (
          <button type="button" onClick={() => onContinue(kind)}>
            Continue
          </button>
        )}
      </div>
    </div>
  );
}

function isUnfinished(draft: Draft): boolean {
  const { amount, party, memo, row } = draft.value ?? {};
  // The page may have closed between storing an entry and clearing its draft, which must not be offered again.
  return !!(amount || party || memo) && !kept.value?.slips.some((slip) => slip.row === row);
}
