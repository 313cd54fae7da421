import type { ComponentChildren, ComponentProps } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Draft, Fields } from "../draft";
import { trouble } from "../words";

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
    <p class="problem" role="alert" ref={reveal}>
      {trouble(state.error)}
    </p>
  );
  return { run, busy: !!state.busy, problem, forget: () => setState({}) };
}

/** On a small screen it may lie below the edge, and its button would then seem dead. */
const reveal = (element: HTMLElement | null) => queueMicrotask(() => element?.scrollIntoView({ block: "nearest" }));

interface FormProps {
  class?: string;
  /** Holds what is typed until it has been submitted, and fills the fields when the form comes back. */
  draft: Draft;
  /** Leaves it to the caller to clear the draft, where submitting is not the last step. */
  keepsDraft?: boolean;
  /** What it throws is shown under the fields. */
  onSubmit(fields: Fields): unknown;
  children: ComponentChildren;
}

export function Form({ draft, keepsDraft, onSubmit, ...props }: FormProps) {
  const { run, problem, forget } = useAction();
  const form = useRef<HTMLFormElement>(null);
  useLayoutEffect(() => {
    for (const [name, value] of Object.entries(draft.value ?? {})) {
      const field = form.current?.elements.namedItem(name);
      if (field && "value" in field) field.value = value;
    }
  }, [draft]);

  async function submit(fields: Fields) {
    await onSubmit(fields);
    if (!keepsDraft) draft.set(undefined);
  }
  return (
    <form
      ref={form}
      class={props.class}
      onInput={(event) => {
        draft.set(fieldsOf(event.currentTarget));
        if (problem) forget();
      }}
      onSubmit={(event) => {
        event.preventDefault();
        run(() => submit(fieldsOf(event.currentTarget)));
      }}
    >
      {props.children}
      {problem}
    </form>
  );
}

function fieldsOf(form: HTMLFormElement): Fields {
  return Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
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
