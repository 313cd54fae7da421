import { useAction } from "./form";

/** Says what has just been thrown away, and offers it back. */
export function Undo({ what, onUndo }: { what: string; onUndo(): unknown }) {
  const { run, problem } = useAction();
  return (
    <div class="card undo small" role="status">
      <div>
        {what} {problem}
      </div>
      <button type="button" class="pill" onClick={() => run(onUndo)}>
        Undo
      </button>
    </div>
  );
}
