// The limits of a staff key, as fields of a form and as the end of `GRANT KEY` or `ALTER KEY`.

import { useState } from "preact/hooks";
import { type Sql, sql } from "troth";
import { Field, type Fields } from "../from-app";
import { identifier } from "../values";

const WRITES = {
  INSERT: "Add rows",
  "INSERT, UPDATE": "Add and change rows",
  ALL: "Add, change and delete rows",
};

/** For a key that `exists`, a field that is left alone keeps its limit. */
export function ScopeFields({ tables, exists }: { tables: string[]; exists?: boolean }) {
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
          <legend>Only in these tables, if you tick any</legend>
          <div class="row">
            {tables.map((name) => (
              <label key={name} class="tick">
                <input type="checkbox" name={`table ${name}`} /> <bdi>{name}</bdi>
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

export function scopeIn({ writes = "", until, share, ...ticks }: Fields, tables: string[]): Sql {
  const chosen = tables.filter((name) => ticks[`table ${name}`]).map(identifier);
  const on = chosen.length > 0 ? sql`ON ${sql.list(chosen)}` : sql``;
  return sql`${Object.hasOwn(WRITES, writes) ? sql`FOR ${sql.raw(writes)} ${on}` : sql``}
    ${until ? sql`VALID UNTIL ${until}` : sql``} ${share ? sql`QUOTA ${Number(share)} PERCENT` : sql``}`;
}
