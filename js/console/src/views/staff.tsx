import { useRef, useState } from "preact/hooks";
import { type Key, type Sql, sql } from "troth";
import { privilegesIn } from "troth/governance";
import {
  Cell,
  Field,
  type Fields,
  Form,
  moment,
  parseNumber,
  type Route,
  readQr,
  Sheet,
  spaced,
  useAction,
  useCell,
} from "../from-app";
import { Signing } from "../keys/forms";
import { keyring } from "../keys/keyring";
import { type KeyRequest, parseRequest } from "../keys/request";
import { useStanding } from "../keys/standing";
import { client } from "../network";
import { Action } from "../parts/action";
import { FileButton } from "../parts/file-button";
import { Page } from "../parts/page";
import { type Present, ScopeFields, scopeIn } from "../parts/scope-fields";
import { Spelt } from "../parts/spelt";
import { Stamp } from "../parts/stamp";
import { hex, size } from "../values";
import { type Asker, useVerified } from "../verified";
import { write } from "../writing";
import { schemaOf } from "./tables";

/** A limit that is `null` does not apply. */
interface StaffKey {
  key: Uint8Array;
  staff: string;
  privileges: Present;
  encoded?: Uint8Array;
  valid_until?: Date | null;
  quota_percent?: bigint | null;
  used_bytes?: bigint | null;
}

/** Anyone can list the keys of the `member` that the link names. Without one, it is the member of the chosen key. */
export function Staff({ here }: { here: Route }) {
  const standing = useStanding();
  const member = parseNumber(here.query.get("member") ?? "") ?? standing?.member;
  if (member !== undefined) return <Keys key={`${member}`} member={member} />;
  return (
    <Page title="Staff keys" isNarrow>
      <Signing to="manage its staff's keys">{() => null}</Signing>
    </Page>
  );
}

async function keysOf(ask: Asker, member: bigint) {
  const { tables, warrant } = await schemaOf(ask);
  const hasScopes = tables.some(({ name }) => name === "troth_key_scopes");
  const [keys, scopes, revoked] = await Promise.all([
    ask.query<StaffKey>(
      (asOf) =>
        sql`SELECT key, staff FROM troth_keys ${asOf} WHERE member = ${member} AND staff IS NOT NULL ORDER BY staff`,
    ),
    hasScopes
      ? ask.query<StaffKey>(
          (asOf) => sql`SELECT key, encoded, valid_until, quota_percent, used_bytes FROM troth_key_scopes ${asOf}
            WHERE member = ${member}`,
        )
      : undefined,
    ask.query<StaffKey & { block: bigint }>(
      () => sql`SELECT key, staff, height(_until) AS block FROM troth_keys FOR SYSTEM_TIME ALL
        WHERE member = ${member} AND staff IS NOT NULL AND height(_until) <= ${warrant.asOf} ORDER BY _until DESC LIMIT 20`,
    ),
  ]);
  const scopeOf = new Map(scopes?.rows.map((row) => [hex(row.key), row]));
  // The column `privileges` has the names that the tables had when it was written.
  async function withScope(row: StaffKey): Promise<StaffKey> {
    const scope = scopeOf.get(hex(row.key));
    return { ...scope, ...row, privileges: scope?.encoded ? await privilegesIn(client, scope.encoded) : null };
  }
  return {
    keys: await Promise.all(keys.rows.map(withScope)),
    revoked: revoked.rows,
    tables: tables.filter(({ isSystem }) => !isSystem).map(({ name }) => name),
    now: warrant.time,
  };
}

type Task = { kind: "grant" } | { kind: "limit" | "revoke"; of: StaffKey };

function Keys({ member }: { member: bigint }) {
  const verified = useVerified((ask) => keysOf(ask, member), "");
  const [standing, { unlocked }] = [useStanding(), useCell(keyring)];
  const [task, setTask] = useState<Task>();
  const isOwn = standing?.member === member;
  const signer = isOwn && !standing.isStaff ? unlocked : undefined;
  const button = (label: string, task: Task, kind = "pill") =>
    signer && (
      <button type="button" class={kind} onClick={() => setTask(task)}>
        {label}
      </button>
    );
  return (
    <Page
      title={`Staff of member ${member}`}
      isNarrow
      action={button("Authorise a phone", { kind: "grant" }, "primary")}
    >
      {isOwn && <Signing to="grant and revoke keys">{() => null}</Signing>}
      <Stamp of={verified}>
        {({ keys, revoked, tables, now }) => (
          <>
            {keys.length === 0 && <p class="card empty">No staff key can write for this member.</p>}
            <ul class="stack" aria-label="Keys">
              {keys.map((one) => (
                <li key={hex(one.key)} class="card stack">
                  <div class="heading">
                    <Spelt class="name" text={one.staff} />
                    {one.valid_until && one.valid_until <= now && <span class="tag pending">Expired</span>}
                  </div>
                  <Limits of={one} />
                  <div class="row">
                    {button("Change its limits", { kind: "limit", of: one })}
                    {button("Revoke", { kind: "revoke", of: one }, "pill danger")}
                  </div>
                </li>
              ))}
            </ul>
            {revoked.length > 0 && <h2>Last revoked</h2>}
            <ul class="card lines" aria-label="Revoked keys">
              {revoked.map(({ key, staff, block }) => (
                <li key={hex(key)} class="heading">
                  <Spelt text={staff} />
                  <span class="quiet small fixed">{`${hex(key).slice(0, 8)}, in block ${block}`}</span>
                </li>
              ))}
            </ul>
            {signer && task && (
              <TaskSheet
                task={task}
                signer={signer}
                member={member}
                tables={tables}
                now={now}
                close={() => setTask(undefined)}
              />
            )}
          </>
        )}
      </Stamp>
    </Page>
  );
}

function Limits({ of }: { of: StaffKey }) {
  return (
    <dl class="facts">
      <dt>May</dt>
      <dd>
        <bdi>
          {of.privileges?.map(({ write, table }) => (table === null ? write : `${write} ON ${table}`)).join(", ") ??
            "make any write"}
        </bdi>
      </dd>
      <dt>Expires</dt>
      <dd>{of.valid_until ? moment(of.valid_until) : "never"}</dd>
      <dt>Share of the quota</dt>
      <dd>
        {of.quota_percent ? `${of.quota_percent}%, with ${size(of.used_bytes ?? 0n)} used at its last write` : "all"}
      </dd>
      <dt>Public key</dt>
      <dd class="bytes">{spaced(hex(of.key))}</dd>
    </dl>
  );
}

function TaskSheet(props: { task: Task; signer: Key; member: bigint; tables: string[]; now: Date; close(): void }) {
  const { task, signer, member, tables, now, close } = props;
  const [request, setRequest] = useState<KeyRequest>();
  const [[draft], isSending] = [useState(() => new Cell<Fields | undefined>(undefined)), useRef(false)];
  async function send(statement: Sql) {
    if (isSending.current) return;
    isSending.current = true;
    await write(signer, statement).finally(() => (isSending.current = false));
    close();
  }
  async function grant({ key, proof }: KeyRequest, fields: Fields) {
    if (!fields.name) throw new Error("write whose phone it is");
    await send(sql`GRANT KEY ${key} TO ${fields.name} WITH PROOF ${proof} ${scopeIn(fields, tables, now)}`);
  }

  if (task.kind === "grant") {
    return (
      <Sheet title="Authorise a phone" onClose={close}>
        {request ? (
          <Form class="stack" draft={draft} onSubmit={(fields) => grant(request, fields)}>
            <div>
              <p>Compare this key with the one on your colleague's screen.</p>
              <p class="hex">{spaced(request.key)}</p>
            </div>
            <Field label="Whose phone is it? The name is public" name="name" required autofocus />
            <ScopeFields tables={tables} />
            <button type="submit" class="primary">
              Authorise it
            </button>
          </Form>
        ) : (
          <RequestReader onRead={(text) => setRequest(parseRequest(text, client.network, member))} />
        )}
      </Sheet>
    );
  }
  const [key, present] = [hex(task.of.key), task.of.privileges];
  async function limit(fields: Fields) {
    if (!(fields.writes || fields.until || fields.share)) throw new Error("no limit has been changed");
    await send(sql`ALTER KEY ${key} ${scopeIn(fields, tables, now, present)}`);
  }
  return (
    <Sheet title={task.kind === "revoke" ? "Revoke this key for good?" : "Change a key's limits"} onClose={close}>
      <Spelt class="name" text={task.of.staff} />
      <Limits of={task.of} />
      {task.kind === "revoke" ? (
        <div class="stack">
          <p>What it has written stays. Entries that its phone has not sent yet will be refused.</p>
          <Action class="danger" run={() => send(sql`REVOKE KEY ${key}`)}>
            Revoke it
          </Action>
        </div>
      ) : (
        <Form class="stack" draft={draft} onSubmit={limit}>
          <ScopeFields tables={tables} present={present} />
          <button type="submit" class="primary">
            Save the limits
          </button>
        </Form>
      )}
    </Sheet>
  );
}

function RequestReader({ onRead }: { onRead(text: string): void }) {
  const [{ run, problem }, [draft]] = [useAction(), useState(() => new Cell<Fields | undefined>(undefined))];
  return (
    <div class="stack">
      <p>Your colleague makes a key on the phone, which then shows a QR code and a link.</p>
      <FileButton
        label="Take or choose a picture of the code"
        accept="image/*"
        onFile={(picture) => run(async () => onRead(await readQr(picture)))}
      />
      {problem}
      <Form class="inline" draft={draft} onSubmit={({ text = "" }) => onRead(text)}>
        <Field label="Or paste the link" name="text" required />
        <button type="submit">Go on</button>
      </Form>
    </div>
  );
}
