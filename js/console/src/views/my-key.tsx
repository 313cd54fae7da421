import { useEffect, useState } from "preact/hooks";
import { importKey } from "troth";
import { download, Sheet, spaced, useAction, useCell } from "../from-app";
import { encrypt, isEncrypted, newPlainKey, readKeyFile } from "../keys/file";
import { NewPassphrase, OpenKeyFile, Unlock } from "../keys/forms";
import { choose, forget, IDLE_MINUTES, keyring, lock } from "../keys/keyring";
import { useStanding } from "../keys/standing";
import { Action } from "../parts/action";
import { Notice } from "../parts/alerts";
import { FileButton } from "../parts/file-button";
import { Page } from "../parts/page";

const save = (name: string, file: string) =>
  download(name, new Blob([`${file}\n`], { type: "application/octet-stream" }));

export function MyKey() {
  const { stored, chosen } = useCell(keyring);
  const others = Object.keys(stored).filter((key) => key !== chosen);
  return (
    <Page title="Your key" isNarrow>
      {chosen && <Chosen key={chosen} publicKey={chosen} />}
      <section class="card stack">
        <h2>{chosen ? "Use another key" : "Use a key that you have"}</h2>
        <p>
          The key stays in this browser, and no server ever gets it. It locks when you close the tab, or after{" "}
          {IDLE_MINUTES} idle minutes.
        </p>
        <div class="row">
          {others.map((key) => (
            <button key={key} type="button" class="pill" onClick={() => choose(key)}>
              Key {key.slice(0, 8)}
            </button>
          ))}
        </div>
        <OpenKeyFile />
      </section>
      <details class="card">
        <summary>Make a key for a new member</summary>
        <Encrypter plain={newPlainKey} label="Make the key and save its file" name="member.key" />
      </details>
      <details class="card">
        <summary>Protect a plain key file with a passphrase</summary>
        <Protector />
      </details>
    </Page>
  );
}

function Chosen({ publicKey }: { publicKey: string }) {
  const [{ stored, unlocked }, standing] = [useCell(keyring), useStanding()];
  const [[isPersistent, setPersistent], [isForgetting, setForgetting]] = [useState(false), useState(false)];
  useEffect(() => void navigator.storage?.persisted?.().then(setPersistent), [unlocked]);
  const file = stored[publicKey];
  const saveCopy = file && (
    <button type="button" class="pill" onClick={() => save(`${publicKey.slice(0, 8)}.key`, file)}>
      Save a copy of its file
    </button>
  );
  return (
    <section class="card stack">
      <h2 aria-live="polite">
        {!standing && "Checking this key…"}
        {standing && standing.member === undefined && "No member has this key"}
        {standing?.member !== undefined &&
          `This is ${standing.isStaff ? "a staff key" : "the own key"} of member ${standing.member}`}
      </h2>
      {standing && standing.member === undefined && (
        <p>To join, give the public key to a member, who proposes to admit you. Then read it out to them.</p>
      )}
      <div>
        <p class="quiet small">Public key</p>
        <p class="hex">{spaced(publicKey)}</p>
      </div>
      {file && !unlocked && <Unlock file={file} />}
      <div class="row">
        <Action class="pill" run={() => navigator.clipboard.writeText(publicKey)}>
          Copy the public key
        </Action>
        {saveCopy}
        {unlocked && (
          <button type="button" class="pill" onClick={lock}>
            Lock
          </button>
        )}
        {file && (
          <button type="button" class="pill danger" onClick={() => setForgetting(true)}>
            Forget
          </button>
        )}
      </div>
      <p class="quiet small">
        {!file && "This browser does not keep this key, so open its file each time."}
        {file && isPersistent && "This browser keeps an encrypted copy, until someone clears its data."}
        {file &&
          !isPersistent &&
          "This browser keeps an encrypted copy, but may delete it after a week without a visit."}{" "}
        <b>Keep the file in two places.</b> If it or its passphrase is lost, over two thirds of the members must agree
        to a new key.
      </p>
      {isForgetting && (
        <Sheet title="Forget this key?" onClose={() => setForgetting(false)}>
          <div class="stack">
            <p>Unless you still have its file, the key is then lost for good.</p>
            {saveCopy}
            <Action class="danger" run={() => forget(publicKey)}>
              I have its file, so forget it
            </Action>
          </div>
        </Sheet>
      )}
    </section>
  );
}

/** The public key is shown only once the saved file has been opened, so nobody is admitted with a key that exists nowhere. */
function Encrypter({ plain, label, name }: { plain(): string; label: string; name: string }) {
  const [isSaved, setSaved] = useState(false);
  const { unlocked } = useCell(keyring);
  useEffect(() => setSaved(false), [unlocked]);
  async function make(passphrase: string) {
    save(name, await encrypt(plain(), passphrase));
    setSaved(true);
  }
  return (
    <div class="stack">
      {isSaved ? (
        <>
          <Notice>Now open the file that was just saved. That shows that you have it, and know its passphrase.</Notice>
          <OpenKeyFile label="Open the saved file" />
        </>
      ) : (
        <NewPassphrase label={label} onChosen={make} />
      )}
    </div>
  );
}

function Protector() {
  const [{ run, problem }, [plain, setPlain]] = [useAction(), useState<string>()];
  const { unlocked } = useCell(keyring);
  useEffect(() => setPlain(undefined), [unlocked]);
  async function read(file: File) {
    const text = await readKeyFile(file);
    if (isEncrypted(text)) throw new Error("that file already has a passphrase");
    await importKey(text);
    setPlain(text);
  }
  return (
    <div class="stack">
      <p>The commands take the new file too. Delete the plain one once you have tried the new one and copied it.</p>
      {plain ? (
        <Encrypter plain={() => plain} label="Save the protected file" name="protected.key" />
      ) : (
        <FileButton label="Choose the plain file" onFile={(file) => run(() => read(file))} />
      )}
      {problem}
    </div>
  );
}
