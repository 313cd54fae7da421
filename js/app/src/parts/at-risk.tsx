import { useCell } from "../cell";
import { download } from "../download";
import { asCsv, dismissLoss, isPersistent, lost, unsentOf } from "../staff/eviction";
import { kept } from "../staff/store";
import { count } from "../words";
import { Icon } from "./icon";

/** Says what exists only in this browser, and how to keep it safe. */
export function AtRisk() {
  const [unsent, isSafe] = [unsentOf(useCell(kept)?.slips ?? []), useCell(isPersistent)];
  if (isSafe && unsent.length === 0) return null;
  return (
    <p class="quiet small">
      {unsent.length > 0 && <b>Only this phone has {count(unsent.length, "entry", "entries")}. </b>}
      {isSafe
        ? "Clearing this browser's data would lose what is not in the ledger. "
        : "This browser may delete the key and any unsent entries after a week without a visit, or when the phone is full. Adding this app to the home screen makes that less likely. "}
      {unsent.length > 0 && (
        <button type="button" class="link" onClick={() => download("unsent-entries.csv", asCsv(unsent))}>
          Download a copy
        </button>
      )}
    </p>
  );
}

export function Loss() {
  const gone = useCell(lost);
  if (!gone) return null;
  return (
    <div class="notice bad" role="alert">
      <Icon name="warning" />
      <div>
        <b>The browser has deleted this phone's key.</b>
        <span>
          Make a new one, and ask charity {gone.charity} to revoke the one that begins {gone.publicKey.slice(0, 8)}.{" "}
          {gone.entries.length > 0
            ? "These entries went with it. Look for each in its fund, and record it again if it is missing."
            : "No entry was waiting to be sent."}
        </span>
        <ul>
          {gone.entries.map((entry) => (
            <li>
              <bdi>{entry}</bdi>
            </li>
          ))}
        </ul>
        <button type="button" class="link" onClick={dismissLoss}>
          I have dealt with this
        </button>
      </div>
    </div>
  );
}
