import { GRACE_DAYS } from "../cutoffs";
import { erasedOn, isErased, isSameText } from "../erasure";
import { type Entry, kindName } from "../ledger";
import { money } from "../money";
import type { Mark, Revision, Revisions } from "../revisions";
import { day, moment } from "../words";
import { Icon } from "./icon";

export const Tag = ({ mark }: { mark: Mark }) => <b class={`tag small ${mark.toLowerCase()}`}>{mark}</b>;

/**
 * What was changed, deleted, erased or back-dated. It stands above the figures, and no filter hides it.
 * If entries were only back-dated, which is usual, their list is folded.
 */
export function RevisionList(props: Revisions & { onMore(): void; onSearch(): void }) {
  const { newest, hasMore, hasRewrites, hasAllArrivals, hasErasures, onMore, onSearch } = props;
  const questions = [
    !hasAllArrivals && "any was moved here from elsewhere",
    hasErasures === undefined && "any memo was erased",
  ].filter(Boolean);
  const unsearched = questions.length > 0 && (
    <p class="quiet small">
      {!newest.length && "Entries were not revised while they were here. "}
      Whether {questions.join(", or ")} is not checked, since that takes much data.{" "}
      <button type="button" class="link" onClick={onSearch}>
        Check that too
      </button>
    </p>
  );
  if (!newest.length) return unsearched || <p class="quiet small">No entry was changed, deleted or back-dated.</p>;
  return (
    <details class="card revisions" open={hasRewrites || hasErasures || !!unsearched}>
      <summary>
        <h2>
          <Icon name="warning" />{" "}
          {hasRewrites ? "These books were revised" : hasErasures ? "Memos were erased" : "Entries were back-dated"}
        </h2>
      </summary>
      <ul class="rows">
        {newest.map((revision) => (
          <li key={`${revision.version} ${revision.entry.id} ${revision.after?.id}`}>
            <RevisionLine {...revision} />
          </li>
        ))}
      </ul>
      {newest.some(({ mark }) => mark === "Back-dated") && (
        <p class="quiet small">Back-dated means recorded over {GRACE_DAYS} days after its month ended.</p>
      )}
      {unsearched}
      {hasMore && (
        <button type="button" class="wide" onClick={onMore}>
          More revisions
        </button>
      )}
    </details>
  );
}

function RevisionLine({ mark, entry, after, isArrival, writer }: Revision) {
  return (
    <a href={`#/entry/${entry.id}`}>
      <span class="what">
        <span>
          <Tag mark={mark} /> {kindName(entry.kind)} of {money(entry.amount)}, dated {day(entry.at)}.{" "}
          {mark === "Erased" && isErased(entry.memo) && <b>Its memo was {erasedOn(entry.memo)}.</b>}
          {after && <b>{differences(entry, after, isArrival)}</b>}
        </span>
        {writer && (
          <span class="quiet small">
            {moment(writer.at)}, by charity {`${writer.charity}`}
            {writer.staff && <bdi> ({writer.staff})</bdi>}
          </span>
        )}
      </span>
    </a>
  );
}

function differences(before: Entry, after: Entry, isArrival = false): string {
  if (after.id !== before.id)
    return `It was elsewhere, but the same transaction recorded entry ${after.id} here, of ${money(after.amount)}.`;
  const party = after.kind === "donation" ? "donor" : "payee";
  const news = [
    after.amount !== before.amount && money(after.amount),
    after.kind !== before.kind && `a ${after.kind}`,
    !Object.is(+after.at, +before.at) && `dated ${moment(after.at)}`,
    after.fund !== before.fund && `in fund ${after.fund}${isArrival ? ` instead of ${before.fund}` : ""}`,
    after.party !== before.party &&
      (isArrival ? `under ${party} ${after.party} instead of ${before.party}` : `under another ${party}`),
    after.category !== before.category && "in another category",
    after.country !== before.country && "in another country",
    !isSameText(after.memo, before.memo) && "with another memo",
  ].filter(Boolean);
  return news.length ? `Now ${news.join(", ")}.` : "";
}
