// Most visitors are donors, so the staff's screens are not part of the first download. The service worker keeps them too.

import type { ComponentType } from "preact";
import { useEffect } from "preact/hooks";
import { Cell, useCell } from "../cell";
import { Page } from "../parts/page";

const loaded = new Cell<ComponentType | undefined>(undefined);

export async function loadStaffView() {
  loaded.set(await import("./staff").then(({ StaffView }) => StaffView).catch(() => Unavailable));
}

export function LazyStaffView() {
  const View = useCell(loaded);
  useEffect(() => void loadStaffView(), []);
  return <Page title="Staff">{View && <View />}</Page>;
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
