import { readSchema, type Table } from "troth/governance";
import { queryLink, tableLink } from "../links";
import { client } from "../network";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { quoted } from "../values";
import { type Asker, useVerified } from "../verified";

export async function schemaOf({ signal, cite }: Asker) {
  const schema = await readSchema(client, { signal });
  cite(schema.warrant);
  return schema;
}

export function Tables() {
  const verified = useVerified(schemaOf, "");
  const cards = (tables: Table[]) => (
    <ul class="cards">
      {tables.map(({ name, comment, columns }) => (
        <Card key={name} name={name} link={tableLink(name)} about={comment} columns={columns.map((one) => one.name)} />
      ))}
    </ul>
  );
  return (
    <Page title="Tables">
      <Stamp of={verified}>
        {({ tables, views }) => (
          <>
            {cards(tables.filter(({ isSystem }) => !isSystem))}
            {views.length > 0 && <h2>Views</h2>}
            <ul class="cards">
              {views.map(({ name, columns }) => (
                <Card key={name} name={name} link={queryLink(`SELECT * FROM ${quoted(name)}`)} columns={columns} />
              ))}
            </ul>
            <details>
              <summary>The network's own tables</summary>
              {cards(tables.filter(({ isSystem }) => isSystem))}
            </details>
          </>
        )}
      </Stamp>
    </Page>
  );
}

function Card(props: { name: string; link: string; about?: string | null; columns: string[] }) {
  return (
    <li>
      <a class="card" href={props.link}>
        <bdi class="name">{props.name}</bdi>
        {props.about && <bdi>{props.about}</bdi>}
        <bdi class="quiet small">{props.columns.join(", ")}</bdi>
      </a>
    </li>
  );
}
