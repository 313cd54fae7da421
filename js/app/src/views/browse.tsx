import { useCell } from "../cell";
import { type Ask, useChecked } from "../checked";
import { draftOf } from "../draft";
import { erasedOn, isErased, type Text } from "../erasure";
import * as ledger from "../ledger";
import { money } from "../money";
import { charityNames, namesOfCharity, withCharityNames } from "../names";
import { Form } from "../parts/form";
import { charityLabel, FundLabel } from "../parts/fund-label";
import { Icon } from "../parts/icon";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { useLimit } from "../place";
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
    return searchFunds(await withCharityNames(ask, await ledger.funds(ask)), sought);
  }
  const list = useFunds(find, sought);
  return (
    <Page title="Funds" share={here}>
      <p class="about quiet small">
        Openhand is the public ledger of what relief charities receive and pay. This phone checks a proof of every
        figure.
      </p>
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
      <FundList {...list} whenEmpty="No fund's name or number matches this search. Try fewer words." />
    </Page>
  );
}

export function Charities() {
  const charities = useChecked(async (ask) => {
    const rows = await ledger.charities(ask);
    const ids = rows.map(({ charity }) => charity);
    const names = await charityNames(ask, ids);
    return rows.map((row) => ({ ...row, name: names.get(row.charity) }));
  }, "");
  return (
    <Page title="Charities" share={useCell(route)}>
      <Switch />
      <Stamp of={charities}>
        {charities.answer?.value.length === 0 && <p class="card empty">No charity has a fund yet.</p>}
        <ul class="card rows">
          {charities.answer?.value.map(({ charity, name, funds }) => (
            <li key={`${charity}`}>
              <a href={`#/charity/${charity}`}>
                <span class="what">{charityLabel(charity, name)}</span>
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
  const list = useFunds((ask) => ledger.fundsOf(ask, charity), "", charity);
  const { name, former = [] } = list.checked.answer?.value.owner ?? {};
  const quote = (other: Text) => (isErased(other) ? `by a name that was ${erasedOn(other)}` : `“${other}”`);
  const about = former.length ? `Formerly called ${former.map(quote).join(", ")}` : undefined;
  return (
    <Page title={charityLabel(charity, name)} about={about} back={["#/charities", "Charities"]} share={useCell(route)}>
      <FundList {...list} whenEmpty="No fund belongs to a charity with this number." />
      <a class="onward" href={`#/charity-summary/${charity}`}>
        Typical gift and greatest payees
      </a>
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

interface Listed {
  funds: ledger.Fund[];
  hasMore: boolean;
  balances?: Map<bigint, string>;
  owner?: Awaited<ReturnType<typeof namesOfCharity>>;
}

/**
 * The funds' own names come first, and all else a round trip later. `find` need give no more than `limit` funds.
 * `charity` is given if the list is of one charity's.
 */
function useFunds(find: (ask: Ask, limit: number) => Promise<ledger.Fund[]>, subject: string, charity?: bigint) {
  const [limit, setLimit] = useLimit("funds", PAGE_FUNDS);
  const checked = useChecked<Listed>(
    async (ask, show) => {
      const all = await find(ask, limit + 1);
      const [found, hasMore] = [all.slice(0, limit), all.length > limit];
      show({ funds: found, hasMore });
      const ids = found.map(({ id }) => id);
      const [totals, funds, owner] = await Promise.all([
        ledger.totalsByFund(ask, ids),
        charity === undefined ? withCharityNames(ask, found) : found,
        charity === undefined ? undefined : namesOfCharity(ask, charity),
      ]);
      const balanceOf = (id: bigint) => money(ledger.balanceOfFund(totals, id));
      return { funds, hasMore, owner, balances: new Map(ids.map((id) => [id, balanceOf(id)])) };
    },
    subject,
    limit,
  );
  return { checked, showMore: () => setLimit(2 * limit) };
}

/** `whenEmpty` is what an empty list proves, and no more. */
function FundList({ checked, showMore, whenEmpty }: ReturnType<typeof useFunds> & { whenEmpty: string }) {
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
        <button type="button" class="wide" onClick={showMore}>
          Show more
        </button>
      )}
    </Stamp>
  );
}
