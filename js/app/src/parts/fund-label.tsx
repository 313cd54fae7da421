import { isErased, shownName, type Text } from "../erasure";
import { type Fund, fundName } from "../ledger";

/** A charity may take any name, even another's. So the number comes first, where no name can cut it off or reorder it. */
export const numbered = (number: string | bigint, name?: Text) =>
  name && !isErased(name) ? `${number}: ${name}` : shownName(`${number}`, name);
export const charityLabel = (charity: bigint, name?: Text) => numbered(`Charity ${charity}`, name);
/** Only these numbers say whose a fund is. */
export const whose = ({ id, charity, charityName }: Fund) => `Fund ${id} · ${charityLabel(charity, charityName)}`;

export function FundLabel({ fund }: { fund: Fund }) {
  return (
    <span class="fund">
      <bdi class="memo">{fundName(fund)}</bdi> <span class="quiet small">{whose(fund)}</span>
    </span>
  );
}
