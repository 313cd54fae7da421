import type { ComponentChildren, ComponentProps } from "preact";
import { useState } from "preact/hooks";
import { trouble } from "../words";

export type Fields = Record<string, string>;

/** Runs what a person asked for. `problem` is an element that says why it failed. */
export function useAction() {
  const [state, setState] = useState<{ busy?: boolean; error?: unknown }>({});
  async function run(action: () => unknown) {
    setState({ busy: true });
    try {
      await action();
      setState({});
    } catch (error) {
      setState({ error });
    }
  }
  const problem = !!state.error && (
    <p class="problem" role="alert">
      {trouble(state.error)}
    </p>
  );
  return { run, busy: !!state.busy, problem, forget: () => setState({}) };
}

/** What `onSubmit` throws is shown under the fields. */
export function Form(props: { class?: string; onSubmit(fields: Fields): unknown; children: ComponentChildren }) {
  const { run, problem, forget } = useAction();
  return (
    <form
      class={props.class}
      onInput={() => problem && forget()}
      onSubmit={(event) => {
        event.preventDefault();
        const fields = [...new FormData(event.currentTarget)].map(([name, value]) => [name, String(value).trim()]);
        run(() => props.onSubmit(Object.fromEntries(fields)));
      }}
    >
      {props.children}
      {problem}
    </form>
  );
}

export function Field({ label, ...input }: { label: string } & ComponentProps<"input">) {
  return (
    <label class="field">
      <span>{label}</span>
      <input autocomplete="off" {...input} />
    </label>
  );
}

/** One of a few choices, as radio buttons. */
export function Choice(props: { label: string; name: string; chosen: string; options: Record<string, string> }) {
  return (
    <fieldset class="field">
      <legend>{props.label}</legend>
      <div class="segments">
        {Object.entries(props.options).map(([value, label]) => (
          <label key={value}>
            <input type="radio" name={props.name} value={value} defaultChecked={value === props.chosen} />
            {label}
          </label>
        ))}
      </div>
    </fieldset>
  );
}
