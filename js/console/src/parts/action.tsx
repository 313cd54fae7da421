import type { ComponentChildren } from "preact";
import { useAction } from "../from-app";

/** A button that does one thing at a time, and says why that failed. */
export function Action(props: { class?: string; run(): unknown; children: ComponentChildren }) {
  const { run, busy, problem } = useAction();
  return (
    <>
      <button type="button" class={props.class} aria-disabled={busy} onClick={() => busy || run(props.run)}>
        {props.children}
      </button>
      {problem}
    </>
  );
}
