// Most visitors are donors, so the staff's screens are not part of the first download. The service worker keeps them too.

import type { ComponentProps } from "preact";
import { useEffect } from "preact/hooks";
import { Cell, useCell } from "../cell";
import { Page } from "../parts/page";

type Views = typeof import("./staff");

/** It is `null` if they could not be fetched. */
const loaded = new Cell<Views | null | undefined>(undefined);

export async function loadStaffView() {
  loaded.set(await import("./staff").catch(() => null));
}

/** With a `request`, it is what a charity sees when it opens a staff phone's link. */
export function LazyStaffView({ request }: { request?: ComponentProps<Views["Authorise"]> }) {
  const views = useCell(loaded);
  useEffect(() => void loadStaffView(), []);
  if (views && request) return <views.Authorise {...request} />;
  return <Page title="Staff">{views ? <views.StaffView /> : views === null && <Unavailable />}</Page>;
}

/** A browser remembers a failed import until the page is loaded again. */
function Unavailable() {
  return (
    <>
      <p class="problem">This part of the app could not be fetched. Whatever this phone has recorded is still kept.</p>
      <button type="button" class="primary" onClick={() => location.reload()}>
        Try again
      </button>
    </>
  );
}
