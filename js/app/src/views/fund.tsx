import { useEffect } from "preact/hooks";
import { useCell } from "../cell";
import { FIELDS } from "../filter";
import { followed } from "../following";
import * as ledger from "../ledger";
import { money } from "../money";
import { withCharityNames } from "../names";
import { Chart } from "../parts/chart";
import { FollowButton } from "../parts/follow";
import { whose } from "../parts/fund-label";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { useStatement } from "../parts/statement";
import { place } from "../place";
import { route } from "../route";
import { monthOf } from "../words";

export function FundView({ id }: { id: bigint }) {
  const here = useCell(route);
  const { checked, element, revised, searchAll, catchUp } = useStatement(
    ledger.ofFund(id),
    `fund-${id}`,
    "fund",
    (ask) => ledger.overview(ask, id),
    async (ask, { fund, totals }) => ({ totals, fund: fund && (await withCharityNames(ask, [fund]))[0] }),
  );
  // A link with a filter was shared for its answer, so that comes before the figures of the whole fund.
  const { entrance } = useCell(place);
  const isStatementFirst = FIELDS.some((field) => entrance.query.get(field));
  const { fund, totals = [] } = checked.answer?.value.above ?? {};
  const { past, reversed } = checked.answer?.value ?? {};
  const following = useCell(followed).find((one) => one.fund === id);
  const warrant = checked.answer?.warrants[0];
  const time = warrant?.time;
  useEffect(() => following && catchUp(following.height), [following?.height, checked.answer]);

  return (
    <Page
      title={fund ? ledger.fundName(fund) : `Fund ${id}`}
      about={fund && whose(fund)}
      back={fund ? [`#/charity/${fund.charity}`, `Charity ${fund.charity}`] : ["#/", "Funds"]}
      share={here}
    >
      <Stamp of={checked}>
        {time && !fund && (
          <>
            <p class="card empty">There is no fund with this number.</p>
            {past?.newest.length !== 0 && revised}
            {following && <FollowButton fund={id} height={warrant.asOf} />}
          </>
        )}
        {time && fund && (
          <>
            {revised}
            {isStatementFirst && element}
            <dl class="card balance">
              <div>
                <dt>Balance</dt>
                <dd>{money(ledger.balanceOf(totals))}</dd>
              </div>
              <div>
                <dt>Received in all</dt>
                <dd class="in">{money(ledger.sumOf(totals, "donation"))}</dd>
              </div>
              <div>
                <dt>Paid out in all</dt>
                <dd>{money(ledger.sumOf(totals, "payment"))}</dd>
              </div>
              {[...new Set(totals.map(({ kind }) => kind))]
                .filter((kind) => !ledger.isInBalance(kind))
                .map((kind) => (
                  <div key={kind}>
                    <dt>Not in the balance: {kind}</dt>
                    <dd>{money(ledger.sumOf(totals, kind))}</dd>
                  </div>
                ))}
            </dl>
            <Chart booked={totals} reversed={reversed} now={monthOf(time)} view={here} onSearch={searchAll} />
            <a class="onward" href={`#/fund-summary/${id}`}>
              Typical gift and greatest payees
            </a>
            <FollowButton fund={id} height={warrant.asOf} />
            {!isStatementFirst && element}
          </>
        )}
        {time && (
          <a class="aside" href={`#/fund-history/${id}`}>
            History of this fund's name and budget
          </a>
        )}
      </Stamp>
    </Page>
  );
}
