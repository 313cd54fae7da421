import { useEffect, useState } from "preact/hooks";
import { useCell } from "../cell";
import { type Checked, useChecked } from "../checked";
import * as ledger from "../ledger";
import { money } from "../money";
import { Form } from "../parts/form";
import { FundLabel } from "../parts/fund-label";
import { Icon } from "../parts/icon";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { href, route } from "../route";
import { count } from "../words";

const PAGE_FUNDS = 20;

export function Funds() {
  const [here, [limit, setLimit]] = [useCell(route), useState(PAGE_FUNDS)];
  const sought = here.query.get("name") ?? "";
  const funds = useChecked(
    async (ask) => {
      if (!sought) return ledger.funds(ask, limit + 1);
      // No index finds a word in a name, so the proof would hold every fund anyway. Here case can be ignored.
      return (await ledger.funds(ask)).filter((fund) =>
        ledger.fundName(fund).toLowerCase().includes(sought.toLowerCase()),
      );
    },
    sought,
    limit,
  );
  return (
    <Page title="Funds" share={here}>
      <Switch />
      <Form key={sought} class="inline" onSubmit={({ name = "" }) => (location.hash = href(here, { name }))}>
        <input type="search" name="name" aria-label="A fund's name" placeholder="A fund's name" defaultValue={sought} />
        <button type="submit">Find</button>
      </Form>
      <FundList funds={funds} subject={sought} limit={limit} setLimit={setLimit} />
    </Page>
  );
}

export function Charities() {
  const charities = useChecked(ledger.charities, "");
  return (
    <Page title="Charities" share={useCell(route)}>
      <Switch />
      <Stamp of={[charities]}>
        {charities.answer?.value.length === 0 && <p class="card empty">No charity has a fund yet.</p>}
        <ul class="card rows">
          {charities.answer?.value.map(({ charity, funds }) => (
            <li key={`${charity}`}>
              <a href={`#/charity/${charity}`}>
                <span class="what">Charity {`${charity}`}</span>
                <span class="quiet">{count(funds, "fund")}</span>
                <Icon name="right" />
              </a>
            </li>
          ))}
        </ul>
      </Stamp>
    </Page>
  );
}

export function Charity({ charity }: { charity: bigint }) {
  const [limit, setLimit] = useState(PAGE_FUNDS);
  const funds = useChecked((ask) => ledger.fundsOf(ask, charity), "");
  return (
    <Page title={`Charity ${charity}`} back={["#/charities", "Charities"]} share={useCell(route)}>
      <FundList funds={funds} subject="" limit={limit} setLimit={setLimit} />
    </Page>
  );
}

function Switch() {
  const { path } = useCell(route);
  return (
    <nav class="segments" aria-label="Browse by">
      <a href="#/" aria-current={path === "/" && "page"}>
        Funds
      </a>
      <a href="#/charities" aria-current={path !== "/" && "page"}>
        Charities
      </a>
    </nav>
  );
}

interface ListProps {
  funds: Checked<ledger.Fund[]>;
  subject: string;
  limit: number;
  setLimit(limit: number): void;
}

/** The names come first, and the balances a round trip later. */
function FundList({ funds, subject, limit, setLimit }: ListProps) {
  const all = funds.answer?.value;
  const [ids, setIds] = useState<bigint[]>([]);
  // An effect runs only once the names are painted.
  useEffect(() => setIds(all?.slice(0, limit).map(({ id }) => id) ?? []), [all, limit]);
  const balances = useChecked(
    async (ask) => {
      const totals = await ledger.totalsByFund(ask, ids);
      return new Map(ids.map((id) => [id, money(ledger.balanceOf(totals.filter(({ fund }) => fund === id)))]));
    },
    subject,
    ids.join(),
  );
  return (
    <Stamp of={[funds, balances]}>
      {all?.length === 0 && <p class="card empty">There is no such fund.</p>}
      <ul class="card rows">
        {all?.slice(0, limit).map((fund) => (
          <li key={`${fund.id}`}>
            <a href={`#/fund/${fund.id}`}>
              <span class="what">
                <FundLabel fund={fund} />
              </span>
              {balances.answer?.value.has(fund.id) && (
                <span class="amount">
                  {balances.answer.value.get(fund.id)} <span class="quiet small">balance</span>
                </span>
              )}
            </a>
          </li>
        ))}
      </ul>
      {all && all.length > limit && (
        <button type="button" class="wide" onClick={() => setLimit(2 * limit)}>
          Show more
        </button>
      )}
    </Stamp>
  );
}
