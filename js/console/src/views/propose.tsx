import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { type Key, type Sql, sql } from "troth";
import { changesIn, proposing } from "troth/governance";
import { draftOf, Field, type Fields, Form, Sheet } from "../from-app";
import { Signing } from "../keys/forms";
import { usable } from "../keys/keyring";
import { client } from "../network";
import { Action } from "../parts/action";
import { Page, Segments } from "../parts/page";
import { useVerified } from "../verified";
import { write } from "../writing";
import { Changes } from "./proposal";

/** What a newcomer's form starts from: the next number, and the smallest quota that a member has. */
type Usual = Partial<Record<"member" | "quota" | "renewal", bigint>>;

interface Kind {
  label: string;
  fields(usual: Usual): ComponentChildren;
  /** The changes in SQL. The light client parses them, and the network checks them. */
  changes(fields: Fields): string;
}

const whole = (label: string, name: string, min: number, usual?: bigint) => (
  <Field label={label} name={name} type="number" min={min} step={1} defaultValue={`${usual ?? ""}`} required />
);
const quotaFields = ({ quota, renewal }: Usual) => (
  <div class="pair">
    {whole("Quota, in MB", "quota", 1, quota)}
    {whole("Daily renewal, in MB", "renewal", 1, renewal)}
  </div>
);
const quotaIn = ({ quota, renewal }: Fields) => `QUOTA ${Number(quota)} MB PLUS ${Number(renewal)} MB PER DAY`;

const KINDS: Record<string, Kind> = {
  member: {
    label: "New member",
    fields: (usual) => (
      <>
        <Field label="Its public key. Make sure in person that it is the newcomer's" name="key" required />
        {whole("Its number", "member", 0, usual.member)}
        {quotaFields(usual)}
      </>
    ),
    changes(fields) {
      const key = fields.key?.replace(/\s/g, "") ?? "";
      if (!/^[0-9a-f]{64}$/i.test(key)) throw new Error("a public key has 64 hex digits");
      return `ADD MEMBER ${Number(fields.member)} KEY '${key}' ${quotaIn(fields)}`;
    },
  },
  quota: {
    label: "Quota",
    fields: () => (
      <>
        {whole("The member's number", "member", 0)}
        {quotaFields({})}
      </>
    ),
    changes: (fields) => `ALTER MEMBER ${Number(fields.member)} ${quotaIn(fields)}`,
  },
  sql: {
    label: "Schema or SQL",
    fields: () => (
      <label class="field">
        <span>The changes in SQL, with a semicolon after each</span>
        <textarea
          class="code"
          name="changes"
          rows={8}
          placeholder="ALTER TABLE funds ADD COLUMN goal BIGINT;"
          spellcheck={false}
          autocapitalize="off"
          required
        />
      </label>
    ),
    changes: ({ changes = "" }) => changes,
  },
};

export function Propose({ kind }: { kind: string }) {
  const name = Object.hasOwn(KINDS, kind) ? kind : "member";
  const { value, error } = useVerified(async ({ query }) => {
    // A dropped member keeps its row, and its number is never used again.
    const { rows } = await query<Usual>(
      () => sql`SELECT max(member) + 1 AS member, min(quota_bytes) / 1000000 AS quota,
        min(bytes_per_day) / 1000000 AS renewal FROM troth_quotas`,
    );
    return rows[0];
  }, "");
  return (
    <Page title="Propose a change" back={["#/proposals", "Proposals"]} isNarrow>
      <Segments
        label="Kinds of change"
        links={Object.entries(KINDS).map(([one, { label }]) => [`#/propose/${one}`, label, one === name])}
      />
      <Signing to="propose a change" staffToo>
        {(key) => (value || !!error) && <Proposer signer={key} name={name} usual={value ?? {}} />}
      </Signing>
    </Page>
  );
}

function Proposer({ signer, name, usual }: { signer: Key; name: string; usual: Usual }) {
  const [kind, draft] = [KINDS[name] as Kind, draftOf(`console.propose.${name}`)];
  const [reviewed, setReviewed] = useState<{ statement: Sql; changes: string[] }>();
  async function review(fields: Fields) {
    const statement = proposing(fields.title ?? "", kind.changes(fields));
    // This signature is only read, and is never sent.
    setReviewed({ statement, changes: await changesIn(client, await client.sign(usable(signer), statement)) });
  }
  async function propose(statement: Sql) {
    const { proposal } = await write(signer, statement);
    draft.set(undefined);
    location.hash = `#/proposal/${proposal}`;
  }
  return (
    <>
      <Form class="card stack" draft={draft} keepsDraft onSubmit={review}>
        <Field label="Title, which anyone can read" name="title" required />
        {kind.fields(usual)}
        <button type="submit" class="primary">
          Review
        </button>
      </Form>
      {reviewed && (
        <Sheet title="The members will read this" onClose={() => setReviewed(undefined)}>
          <div class="stack">
            <Changes changes={reviewed.changes} />
            <p class="quiet small">A proposal cannot be edited. Proposing is not approving.</p>
            <Action class="primary" run={() => propose(reviewed.statement)}>
              Propose it
            </Action>
          </div>
        </Sheet>
      )}
    </>
  );
}
