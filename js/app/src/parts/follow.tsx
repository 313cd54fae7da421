import { useCell } from "../cell";
import { checkAgain } from "../checked";
import { type Followed, follow, followed, unfollow } from "../following";
import { count, trouble } from "../words";
import { useAction } from "./form";
import { Icon } from "./icon";

/** `height` is that of the figures on the screen, so that no change falls between them and the subscription. */
export function FollowButton({ fund, height }: { fund: bigint; height: bigint }) {
  const isFollowed = useCell(followed).some((one) => one.fund === fund);
  const { run, problem } = useAction();
  return (
    <>
      <button type="button" onClick={() => run(() => (isFollowed ? unfollow(fund) : follow(fund, height)))}>
        {isFollowed ? "Stop following this fund" : "Follow this fund"}
      </button>
      {problem}
    </>
  );
}

export function FundNews({ fund, height, news: { added, changed, deleted }, latest, error }: Followed) {
  const { run, problem } = useAction();
  const news = [
    added && count(added, "new entry", "new entries"),
    changed && count(changed, "change to an entry", "changes to entries"),
    deleted && count(deleted, "entry removed", "entries removed"),
  ]
    .filter(Boolean)
    .join(", ");
  if (!news && !error) return null;
  return (
    <div class="notice news">
      <Icon name={changed || deleted || error ? "warning" : "funds"} />
      <div>
        {news && (
          <b>
            Fund {`${fund}`}: {news}.
          </b>
        )}
        {!!error && (
          <p>
            Fund {`${fund}`} cannot be checked for news. {trouble(error)}
          </p>
        )}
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
        {problem}
      </div>
      {news && (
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
