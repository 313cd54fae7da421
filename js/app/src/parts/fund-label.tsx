import { type Fund, fundName } from "../ledger";

/** A charity may give its fund any name, even another's. Only these numbers say whose it is. */
export const whose = ({ id, charity }: Fund) => `Fund ${id} · Charity ${charity}`;

export function FundLabel({ fund }: { fund: Fund }) {
  return (
    <span class="fund">
      <bdi class="memo">{fundName(fund)}</bdi> <span class="quiet small">{whose(fund)}</span>
    </span>
  );
}
