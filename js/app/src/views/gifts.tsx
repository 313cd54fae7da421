import { useCell } from "../cell";
import { draftOf, type Fields } from "../draft";
import { ofDonor } from "../ledger";
import { parseNumber } from "../money";
import { Field, Form } from "../parts/form";
import { Page } from "../parts/page";
import { Stamp } from "../parts/stamp";
import { useStatement } from "../parts/statement";
import { remember } from "../remember";
import { href, route } from "../route";
import { trusted } from "../trust";

export function Gifts() {
  const here = useCell(route);
  const stored = `openhand.donor.${trusted.phone.network}`;
  const own = localStorage.getItem(stored) ?? "";
  // A link may show someone else's gifts, without making their number this phone's.
  const given = here.query.get("donor") ?? own;
  const donor = parseNumber(given);

  function find({ donor = "" }: Fields) {
    // Party 0 is everyone who is unknown.
    if (donor && !parseNumber(donor)) throw new Error("a donor number is a whole number, and not 0");
    // Looking at another number never replaces this phone's. Only clearing it on its own page does, or the button below.
    if (own ? !donor && given === own : donor !== given) remember(stored, donor);
    location.hash = href(here, { donor });
    route.set(here);
  }
  function adopt() {
    remember(stored, given);
    route.set({ ...here });
  }
  const share = { path: here.path, query: new URLSearchParams({ ...Object.fromEntries(here.query), donor: given }) };
  return (
    <Page title={donor && given !== own ? `Gifts of donor ${donor}` : "My gifts"} share={donor ? share : undefined}>
      <Form key={given} class="inline" draft={draftOf(`donor.${given}`)} onSubmit={find}>
        <Field label="Donor number" name="donor" inputMode="numeric" defaultValue={given} />
        <button type="submit" class="primary">
          Find
        </button>
      </Form>
      {!!donor && given !== own && (
        <button type="button" class="link" onClick={adopt}>
          {own ? `Make this my number, in place of ${own}` : "Make this my number"}
        </button>
      )}
      {donor ? (
        <Given donor={donor} />
      ) : (
        <p class="quiet">
          The ledger knows you only by the number on your charity's receipt. This phone will remember it, until you
          clear it. Anyone who knows it can see the same gifts.
        </p>
      )}
    </Page>
  );
}

function Given({ donor }: { donor: bigint }) {
  const { checked, element, revised, isRead } = useStatement(ofDonor(donor), `donor-${donor}`, "donor");
  // Nothing is asked while the filter is wrong, so a stamp would wait for ever.
  return isRead ? (
    <Stamp of={checked}>
      {/* The box above may hold another number, which was typed and not yet looked up. */}
      <p>
        Shown for donor <b>{`${donor}`}</b>
      </p>
      {revised}
      {element}
    </Stamp>
  ) : (
    element
  );
}
