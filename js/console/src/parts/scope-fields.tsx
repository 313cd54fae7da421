// The limits of a staff key, as fields of a form and as the end of `GRANT KEY` or `ALTER KEY`.

import { useState } from "preact/hooks";
import { type Sql, sql } from "troth";
import type { Privilege } from "troth/governance";
import { Field, type Fields, moment } from "../from-app";
import { identifier } from "../values";

const WRITES = {
  INSERT: "Add rows",
  "INSERT, UPDATE": "Add and change rows",
  ALL: "Add, change and delete rows",
};

/** Those of a key that exists. They are `null` if it may make any write. */
export type Present = Privilege[] | null;

/** With a key's `present` privileges, a field that is left alone keeps its limit. */
export function ScopeFields({ tables, present }: { tables: string[]; present?: Present }) {
  const [exists, written] = [present !== undefined, present?.filter(({ write }) => write !== "ERASE")];
  const hasEveryTable = !written || (written.length > 0 && written.every(({ table }) => table === null));
  const [writes, setWrites] = useState(exists ? "" : "INSERT");
  return (
    <>
      <label class="field">
        <span>It may</span>
        <select name="writes" value={writes} onChange={(event) => setWrites(event.currentTarget.value)}>
          <option value="">{exists ? "Do what it may now" : "Make any write, and propose changes"}</option>
          {Object.entries(WRITES).map(([value, label]) => (
            <option key={value} value={value}>
              {label}
            </option>
          ))}
        </select>
      </label>
      {writes && (
        <fieldset class="field">
          <legend>{exists ? "In these tables" : "Only in these tables, if you tick any"}</legend>
          <div class="row">
            {exists && (
              <label class="tick">
                <input type="checkbox" name="every" defaultChecked={hasEveryTable} /> <b>Every table, or only:</b>
              </label>
            )}
            {tables.map((name) => (
              <label key={name} class="tick">
                <input
                  type="checkbox"
                  name={`table ${name}`}
                  defaultChecked={!hasEveryTable && written?.some(({ table }) => table === name)}
                />{" "}
                <bdi>{name}</bdi>
              </label>
            ))}
          </div>
        </fieldset>
      )}
      <div class="pair">
        <Field label={exists ? "New expiry (UTC)" : "Expires on (UTC), if ever"} name="until" type="date" />
        <Field label="Share of the quota, in %" name="share" type="number" min={1} max={100} />
      </div>
    </>
  );
}

/** `now` is the ledger's time. */
export function scopeIn(
  { writes = "", until, share, every, ...ticks }: Fields,
  tables: string[],
  now: Date,
  present?: Present,
): Sql {
  const expiry = new Date(`${until}T00:00:00Z`);
  if (expiry <= now) throw new Error(`the key would expire on ${moment(expiry)}, which has passed. Choose a later day`);
  const chosen = tables.filter((name) => ticks[`table ${name}`]).map(identifier);
  if (writes && present !== undefined && !every === !chosen.length)
    throw new Error("tick either some tables or every table");
  const on = (names: Sql[]) => (names.length > 0 ? sql`ON ${sql.list(names)}` : sql``);
  // The new list replaces the old one, and the form has no field for erasing.
  const privileges = (present ?? [])
    .filter(({ write }) => write === "ERASE")
    .map(({ table }) => sql`FOR ERASE ${on(table === null ? [] : [identifier(table)])}`)
    .reduce((all, one) => sql`${all} ${one}`, sql`FOR ${sql.raw(writes)} ${on(chosen)}`);
  return sql`${Object.hasOwn(WRITES, writes) ? privileges : sql``}
    ${until ? sql`VALID UNTIL ${until}` : sql``} ${share ? sql`QUOTA ${Number(share)} PERCENT` : sql``}`;
}
