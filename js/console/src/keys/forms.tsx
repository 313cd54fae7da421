// Opening, unlocking and protecting a key.

import type { ComponentChildren } from "preact";
import { useContext, useState } from "preact/hooks";
import { importKey, type Key } from "troth";
import { Field, trouble, useAction, useCell } from "../from-app";
import { FileButton } from "../parts/file-button";
import { decrypt, isEncrypted, PASSPHRASE_LENGTH_MIN, readKeyFile } from "./file";
import { keyring, use } from "./keyring";
import { StandingContext } from "./standing";

interface SigningProps {
  /** What the key is needed for, such as "approve". */
  to: string;
  /** Whether a staff key will do. */
  staffToo?: boolean;
  children(key: Key, member: bigint): ComponentChildren;
}

/** Shows its children once a key that may act is unlocked, and until then what is missing. */
export function Signing({ to, staffToo, children }: SigningProps) {
  const [{ chosen, unlocked, stored }, verified] = [useCell(keyring), useContext(StandingContext)];
  const standing = verified?.value;
  const mayAct = standing?.member !== undefined && (staffToo || !standing.isStaff);
  if (unlocked && mayAct) return <>{children(unlocked, standing.member as bigint)}</>;
  if (chosen && !standing)
    return <p class="quiet">{verified?.error ? trouble(verified.error) : "Checking your key…"}</p>;
  const file = chosen && mayAct && stored[chosen];
  return (
    <div class="card stack">
      <p>
        {file
          ? `Unlock your key to ${to}.`
          : `To ${to}, open ${staffToo ? "the key of a member or of its staff" : "a member's own key"}.`}
        {chosen && !mayAct && (standing?.isStaff ? " This one is a staff key." : " No member has this one.")}
      </p>
      {file ? <Unlock file={file} /> : <OpenKeyFile />}
    </div>
  );
}

export function OpenKeyFile({ label = "Open a key file" }: { label?: string }) {
  const [{ run, problem }, [encrypted, setEncrypted]] = [useAction(), useState<string>()];
  async function open(file: File) {
    setEncrypted(undefined);
    const text = await readKeyFile(file);
    if (isEncrypted(text)) setEncrypted(text);
    else use(await importKey(text));
  }
  return (
    <>
      <FileButton label={label} onFile={(file) => run(() => open(file))} />
      {problem}
      {encrypted && <Unlock file={encrypted} onDone={() => setEncrypted(undefined)} />}
    </>
  );
}

export function Unlock({ file, onDone }: { file: string; onDone?(): void }) {
  async function unlock(passphrase: string) {
    use(await decrypt(file, passphrase), file);
    onDone?.();
  }
  return (
    <SecretForm label="Unlock" onSubmit={(fields) => unlock(String(fields.get("passphrase")))}>
      <Field label="Passphrase" name="passphrase" type="password" autocomplete="current-password" required />
    </SecretForm>
  );
}

export function NewPassphrase({ label, onChosen }: { label: string; onChosen(passphrase: string): Promise<void> }) {
  async function check(fields: FormData) {
    const passphrase = String(fields.get("passphrase"));
    if ([...passphrase.normalize("NFC")].length < PASSPHRASE_LENGTH_MIN) {
      throw new Error(`a passphrase needs at least ${PASSPHRASE_LENGTH_MIN} characters. Try five random words`);
    }
    if (passphrase !== fields.get("again")) throw new Error("the two passphrases differ");
    await onChosen(passphrase);
  }
  return (
    <SecretForm label={label} onSubmit={check}>
      <Field label="New passphrase" name="passphrase" type="password" autocomplete="new-password" required />
      <Field label="The same again" name="again" type="password" autocomplete="new-password" required />
    </SecretForm>
  );
}

/** Unlike the shared `Form`, it keeps no draft and trims nothing. */
function SecretForm(props: { label: string; onSubmit(fields: FormData): Promise<void>; children: ComponentChildren }) {
  const { run, busy, problem } = useAction();
  return (
    <form
      class="stack narrow"
      onSubmit={(event) => {
        event.preventDefault();
        const form = event.currentTarget;
        if (!busy) run(() => props.onSubmit(new FormData(form)).then(() => form.reset()));
      }}
    >
      {props.children}
      <button type="submit" class="primary" aria-disabled={busy}>
        {props.label}
      </button>
      {problem}
    </form>
  );
}
