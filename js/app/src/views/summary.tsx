// A fund's or a charity's greatest payees and typical gift, over all time.

import { useEffect, useState } from "preact/hooks";
import { sql } from "troth";
import { useCell } from "../cell";
import { type Ask, type Question, useChecked } from "../checked";
import { readable, shownName, type Text } from "../erasure";
import { fundName, fundsNumbered } from "../ledger";
import { money } from "../money";
import { charityNames, payeeNames } from "../names";
import { charityLabel } from "../parts/fund-label";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { route } from "../route";
import { count } from "../words";

const PAYEES = 10;
const UNASKED_BYTES_MAX = 100_000;

export interface Subject {
  of: "fund" | "charity";
  id: bigint;
}

interface Payee {
  party: bigint;
  entries: bigint;
  paid: bigint;
  name?: Text;
}

interface Figures {
  payees?: Payee[];
  name?: string;
  isUnknownFund?: boolean;
  /** It is `null` if there is no gift. */
  median?: bigint | null;
}

async function figuresOf({ of, id }: Subject, ask: Ask, show: (part: Figures) => void): Promise<Figures> {
  const own = sql`${sql.raw(of)} = ${id}`;
  // A materialized view proves only the present, so this must be the question's first statement.
  const greatest = await ask<Payee>(
    () => sql`
    SELECT party, count(*) AS entries, sum(amount) AS paid FROM entries WHERE ${own} AND kind = 'payment' AND party <> 0
    GROUP BY party ORDER BY paid DESC LIMIT ${PAYEES}`,
  );
  const named = async () => {
    const [fund] = of === "fund" ? await fundsNumbered(ask, [id]) : [];
    const charity = fund?.charity ?? id;
    const name = of === "fund" ? fund && fundName(fund) : charityLabel(id, (await charityNames(ask, [id])).get(id));
    const parties = greatest.map(({ party }) => party);
    const names = await payeeNames(ask, charity, parties);
    const part = {
      name,
      isUnknownFund: of === "fund" && !fund,
      payees: greatest.map((payee) => ({ ...payee, name: names.get(payee.party) })),
    };
    show(part);
    return part;
  };
  const [part, [gifts]] = await Promise.all([
    named(),
    ask<{ median: bigint | null }>(
      (asOf) => sql`
      SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM entries ${asOf}
      WHERE ${own} AND kind = 'donation' AND amount > 0`,
    ),
  ]);
  return { ...part, median: gifts?.median };
}

export function Summary(subject: Subject) {
  const { of, id } = subject;
  const [download, setDownload] = useState<"small" | "stopped" | "large">("small");
  const question: Question<Figures> = async (ask, show) =>
    download === "stopped" ? {} : figuresOf(subject, ask, show);
  const checked = useChecked(question, `${of}-${id}-${download}`);
  // A statement has more to fetch after so many bytes only if it needs every row.
  const mustStop = download === "small" && (checked.progress?.receivedBytes ?? 0) > UNASKED_BYTES_MAX;
  useEffect(() => void (mustStop && setDownload("stopped")), [mustStop]);
  const {
    payees,
    isUnknownFund,
    name = `${of === "fund" ? "Fund" : "Charity"} ${id}`,
    median,
  } = checked.answer?.value ?? {};
  return (
    <Page title="Gifts and payees" back={[`#/${of}/${id}`, name]} share={useCell(route)}>
      {download === "stopped" ? (
        <p class="card">
          This ledger keeps no summary of this {of}, so checking these figures takes all its entries. That can be many
          megabytes.{" "}
          <button type="button" class="link" onClick={() => setDownload("large")}>
            Download them anyway
          </button>
        </p>
      ) : (
        <Stamp of={checked}>
          {isUnknownFund && <p class="card empty">There is no fund with this number.</p>}
          {payees && !isUnknownFund && (
            <>
              <div class="card">
                <dl class="balance">
                  <div>
                    <dt>Typical gift</dt>
                    <dd>{median === undefined ? "…" : median === null ? "None yet" : money(median)}</dd>
                  </div>
                </dl>
                <p class="quiet small">
                  This is the median of all gifts to this {of}, including those that were later reversed.
                </p>
              </div>
              <h2>Greatest payees</h2>
              {payees.length === 0 && <p class="card empty">No payment of this {of} names a payee.</p>}
              <ol class="card rows payees">
                {payees.map(({ party, name, entries, paid }) => (
                  <li key={`${party}`} class="line">
                    <span class="what">
                      <bdi class="memo">{shownName(`Payee ${party}`, name)}</bdi>
                      <span class="quiet small">
                        {readable(name) && `Payee ${party} · `}
                        {count(entries, "entry", "entries")}
                      </span>
                    </span>
                    <span class="amount">{money(paid)}</span>
                  </li>
                ))}
              </ol>
              <p class="quiet small">These totals are after reversals, and leave out payments that name no payee.</p>
            </>
          )}
        </Stamp>
      )}
    </Page>
  );
}
