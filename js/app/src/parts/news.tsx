import { useCell } from "../cell";
import { checkAgain } from "../checked";
import { type Followed, follow, followed } from "../following";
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

function FundNews(one: Followed) {
  const { fund, name, height, news, latest, error } = one;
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
            {name && (
              <p class="name">
                Named “<bdi>{name}</bdi>”
              </p>
            )}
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
