import { useCell } from "../cell";
import { checkAgain, useChecked } from "../checked";
import { erasedOn, isErased } from "../erasure";
import { type Followed, follow, followed } from "../following";
import { fundsNumbered } from "../ledger";
import { signedMoney } from "../money";
import { count, trouble } from "../words";
import { useAction } from "./form";
import { Icon } from "./icon";

/** The news of followed funds. It stays in sight above the tabs, so that of several funds is folded into one line. */
export function News() {
  const funds = useCell(followed).filter((one) => one.error || inWords(one));
  const notices = funds.map((one) => <FundNews key={`${one.fund}`} {...one} />);
  if (funds.length < 2) return <>{notices}</>;
  const [told, unchecked] = [funds.filter(inWords).length, funds.filter(({ error }) => error).length];
  return (
    <details>
      <summary class="notice">
        <Icon name={funds.some(isWorrying) ? "warning" : "funds"} />
        <span>
          {told > 0 && `News of ${count(told, "fund")}. `}
          {unchecked > 0 && `${count(unchecked, "fund")} cannot be checked. `}
          <u>See which</u>
        </span>
      </summary>
      {notices}
    </details>
  );
}

const isWorrying = ({ news, error }: Followed) => !!(news.changed || news.deleted || error);

function inWords({ news: { added, changed, deleted } }: Followed): string {
  const parts = [
    added && count(added, "new entry", "new entries"),
    changed && count(changed, "change to an entry", "changes to entries"),
    deleted && count(deleted, "entry removed", "entries removed"),
  ];
  return parts.filter(Boolean).join(", ");
}

/** A notice may stand for days, so it goes on asking for the name, which may be erased meanwhile. */
function FundName({ fund }: { fund: bigint }) {
  const name = useChecked((ask) => fundsNumbered(ask, [fund]), `${fund}`).answer?.value[0]?.name;
  if (isErased(name)) return <p>Its name was {erasedOn(name)}.</p>;
  return name ? (
    <p class="name">
      Named “<bdi>{name}</bdi>”
    </p>
  ) : null;
}

function FundNews(one: Followed) {
  const { fund, height, news, latest, error } = one;
  const { run, problem } = useAction();
  const words = inWords(one);
  return (
    <div class="notice news">
      <Icon name={isWorrying(one) ? "warning" : "funds"} />
      <div>
        {words && (
          <>
            <b>
              Fund {`${fund}`}: {words}.
            </b>
            <FundName fund={fund} />
            <p>Balance changed by {signedMoney(news.cents)}.</p>
          </>
        )}
        {!!error && (
          <p>
            Fund {`${fund}`} cannot be checked for news. {trouble(error)}
          </p>
        )}
        <p>
          <a href={`#/fund/${fund}`} onClick={checkAgain}>
            See the fund
          </a>
          {latest !== undefined && (
            <>
              {" "}
              or{" "}
              <a href={`#/entry/${latest}`} onClick={checkAgain}>
                the latest entry
              </a>
            </>
          )}
        </p>
        {problem}
      </div>
      {words && (
        <button
          type="button"
          class="bare"
          aria-label={`Dismiss the news of fund ${fund}`}
          onClick={() => run(() => follow(fund, height))}
        >
          <Icon name="close" />
        </button>
      )}
    </div>
  );
}
