import { useEffect, useState } from "preact/hooks";
import { sql } from "troth";
import { count, grouped, Icon, moment, spaced } from "../from-app";
import { client } from "../network";
import { Notice } from "../parts/alerts";
import { Grid } from "../parts/grid";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { type ServerStatus, statusOf } from "../server-status";
import { size } from "../values";
import { type Asker, useVerified } from "../verified";

const REFRESH_MS = 5000;
const KEY_BYTES = 32;

type Quota = Record<"member" | "used_bytes" | "quota_bytes" | "bytes_per_day", bigint>;

/** A network under version 1 of the rules has none of these tables but that of the keys. */
async function health({ query }: Asker) {
  const members = await query<{ member: bigint }>(() => sql`SELECT member FROM troth_keys WHERE staff IS NULL`);
  const rowsOf = async <Row,>(table: string, statement: Parameters<typeof query>[0]) =>
    (await client.hasTable(table)) ? (await query<Row>(statement)).rows : [];
  const [quotas, [epoch], [jobs]] = await Promise.all([
    rowsOf<Quota>(
      "troth_quotas",
      (asOf) => sql`SELECT member, used_bytes, quota_bytes, bytes_per_day FROM troth_quotas ${asOf} ORDER BY member`,
    ),
    rowsOf<{ rules: bigint; committee: Uint8Array }>(
      "troth_epochs",
      (asOf) => sql`SELECT rules, committee FROM troth_epochs ${asOf} ORDER BY number DESC LIMIT 1`,
    ),
    rowsOf<{ count: bigint }>(
      "troth_jobs",
      (asOf) => sql`SELECT count(*) AS count FROM troth_jobs ${asOf} WHERE status = 'pending'`,
    ),
  ]);
  const present = new Set(members.rows.map(({ member }) => member));
  return {
    warrant: members.warrant,
    members: present.size,
    quotas: quotas.filter(({ member }) => present.has(member)),
    epoch,
    jobs: jobs?.count ?? 0n,
  };
}

export function NetworkView() {
  const verified = useVerified(health, "", REFRESH_MS);
  return (
    <Page title="Network">
      <div class="halves">
        <div class="stack">
          <Stamp of={verified}>
            {({ warrant, members, quotas, epoch, jobs }) => (
              <>
                <dl class="card facts">
                  <dt>Newest block</dt>
                  <dd>
                    {grouped(warrant.height)}, of {moment(warrant.time)}
                  </dd>
                  <dt>Signed by</dt>
                  <dd>
                    {warrant.signers.length}
                    {epoch && ` of the ${epoch.committee.length / KEY_BYTES}`} validators
                  </dd>
                  <dt>Members</dt>
                  <dd>{members}</dd>
                  <dt>Rules</dt>
                  <dd>version {`${epoch?.rules ?? 1}`}</dd>
                  <dt>Network's id</dt>
                  <dd class="bytes">{spaced(client.network)}</dd>
                </dl>
                {jobs > 0n && (
                  <Notice>
                    New indexes or constraints wait for {count(jobs, "job")}. A member finishes those with troth job
                    run.
                  </Notice>
                )}
                <h2>Quotas</h2>
                <Quotas quotas={quotas} />
              </>
            )}
          </Stamp>
        </div>
        <Servers />
      </div>
    </Page>
  );
}

function Quotas({ quotas }: { quotas: Quota[] }) {
  const used = ({ member, used_bytes, quota_bytes }: Quota) => (
    <>
      {size(used_bytes)}
      <progress aria-label={`Member ${member}'s use`} value={Number(used_bytes)} max={Number(quota_bytes)} />
    </>
  );
  return (
    <Grid
      label="Quotas"
      rows={quotas}
      columns={[
        { name: "Member", cell: ({ member }) => <a href={`#/staff?member=${member}`}>Member {`${member}`}</a> },
        { name: "Used at its last write", isNumeric: true, cell: used },
        { name: "Quota", isNumeric: true, cell: (row) => size(row.quota_bytes) },
        { name: "Daily renewal", isNumeric: true, cell: (row) => size(row.bytes_per_day) },
      ]}
    />
  );
}

/** It needs no verified answer, so it also shows what is wrong while the chain has halted. */
function Servers() {
  const [statuses, setStatuses] = useState<ServerStatus[]>();
  useEffect(() => {
    const ask = () => Promise.all(client.servers.map((url) => statusOf(url, client.network))).then(setStatuses);
    const timer = setInterval(() => document.hidden || ask(), REFRESH_MS);
    ask();
    return () => clearInterval(timer);
  }, []);
  return (
    <div class="stack unproven">
      <div class="stamp old">
        <Icon name="warning" />
        <span>
          <b>Not verified.</b> This is only each server's own word.
        </span>
      </div>
      {statuses && (
        <Grid
          label="Servers"
          rows={statuses}
          columns={[
            { name: "Server", cell: (row) => statuses.indexOf(row) },
            { name: "Says", cell: (row) => <span class={row.isReady ? "tag" : "tag refused"}>{row.state}</span> },
            { name: "Block", isNumeric: true, cell: (row) => grouped(`${row.height ?? ""}`) },
            { name: "Version", cell: (row) => <bdi>{row.version}</bdi> },
            { name: "Address", cell: (row) => <bdi>{row.url}</bdi> },
          ]}
        />
      )}
    </div>
  );
}
