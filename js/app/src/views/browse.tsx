import { useState } from "preact/hooks";
import { useCell } from "../cell";
import { type Ask, useChecked } from "../checked";
import { draftOf } from "../draft";
import * as ledger from "../ledger";
import { money } from "../money";
import { Form } from "../parts/form";
import { FundLabel } from "../parts/fund-label";
import { Icon } from "../parts/icon";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { href, route } from "../route";
import { searchFunds } from "../search";
import { count } from "../words";

const PAGE_FUNDS = 20;

export function Funds() {
  const here = useCell(route);
  const sought = here.query.get("name") ?? "";
  async function find(ask: Ask, limit: number) {
    if (!sought) return ledger.funds(ask, limit);
    // No index finds a word in a name, so the proof would hold every fund anyway.
    return searchFunds(await ledger.funds(ask), sought);
  }
  return (
    <Page title="Funds" share={here}>
      <Switch />
      <Form
        key={sought}
        class="inline"
        draft={draftOf(`search.${sought}`)}
        onSubmit={({ name = "" }) => (location.hash = href(here, { name }))}
      >
        <input
          type="search"
          name="name"
          aria-label="A fund's name or number"
          placeholder="A fund's name or number"
          defaultValue={sought}
        />
        <button type="submit">Find</button>
      </Form>
      <FundList
        find={find}
        subject={sought}
        whenEmpty="No fund's name or number matches this search. Try fewer words."
      />
    </Page>
  );
}

export function Charities() {
  const charities = useChecked(ledger.charities, "");
  return (
    <Page title="Charities" share={useCell(route)}>
      <Switch />
      <Stamp of={charities}>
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
  return (
    <Page title={`Charity ${charity}`} back={["#/charities", "Charities"]} share={useCell(route)}>
      <FundList
        find={(ask) => ledger.fundsOf(ask, charity)}
        subject=""
        whenEmpty="No fund belongs to a charity with this number."
      />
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
  /** It need give no more than `limit` funds. */
  find(ask: Ask, limit: number): Promise<ledger.Fund[]>;
  subject: string;
  /** What an empty list proves, and no more. */
  whenEmpty: string;
}

/** The names come first, and the balances a round trip later. */
function FundList({ find, subject, whenEmpty }: ListProps) {
  const [limit, setLimit] = useState(PAGE_FUNDS);
  const checked = useChecked<{ funds: ledger.Fund[]; hasMore: boolean; balances?: Map<bigint, string> }>(
    async (ask, show) => {
      const all = await find(ask, limit + 1);
      const names = { funds: all.slice(0, limit), hasMore: all.length > limit };
      show(names);
      const ids = names.funds.map(({ id }) => id);
      const totals = await ledger.totalsByFund(ask, ids);
      const balanceOf = (id: bigint) => money(ledger.balanceOf(totals.filter(({ fund }) => fund === id)));
      return { ...names, balances: new Map(ids.map((id) => [id, balanceOf(id)])) };
    },
    subject,
    limit,
  );
  const { funds, hasMore, balances } = checked.answer?.value ?? {};
  return (
    <Stamp of={checked}>
      {funds?.length === 0 && <p class="card empty">{whenEmpty}</p>}
      <ul class="card rows">
        {funds?.map((fund) => (
          <li key={`${fund.id}`}>
            <a href={`#/fund/${fund.id}`}>
              <span class="what">
                <FundLabel fund={fund} />
              </span>
              {balances?.has(fund.id) && (
                <span class="amount">
                  {balances.get(fund.id)} <span class="quiet small">balance</span>
                </span>
              )}
            </a>
          </li>
        ))}
      </ul>
      {hasMore && (
        <button type="button" class="wide" onClick={() => setLimit(2 * limit)}>
          Show more
        </button>
      )}
    </Stamp>
  );
}
