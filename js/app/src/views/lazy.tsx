// Most visitors are donors who look at a fund, so these screens are not part of the first download. The service worker keeps them too.

import type { ComponentProps } from "preact";
import { useEffect } from "preact/hooks";
import { Cell, useCell } from "../cell";
import type { Entry } from "../ledger";
import { Page } from "../parts/page";
import { kept } from "../staff/store";
import type { Subject } from "./summary";

/** Returns a hook for some views, which gives `null` if they could not be fetched, and what fetches them. */
function lazy<Views>(fetchViews: () => Promise<Views>) {
  const loaded = new Cell<Views | null | undefined>(undefined);
  const load = async () => loaded.set(await fetchViews().catch(() => null));
  function useViews() {
    useEffect(() => void load(), []);
    return useCell(loaded);
  }
  return [useViews, load] as const;
}

const [useStaffViews, loadStaffView] = lazy(() => import("./staff"));
const [useSummary] = lazy(() => import("./summary"));
const [useNews] = lazy(() => import("../parts/news"));

export { loadStaffView };

/** With a `request`, it is what a charity sees when it opens a staff phone's link. */
export function LazyStaffView({ request }: { request?: ComponentProps<typeof import("./staff").Authorise> }) {
  const views = useStaffViews();
  if (views && request) return <views.Authorise {...request} />;
  return <Page title="Staff">{views ? <views.StaffView /> : views === null && <Unavailable />}</Page>;
}

/** Only a phone with a staff key fetches it. */
export const LazyReverser = (props: { entry: Entry }) => (useCell(kept)?.staff ? <StaffReverser {...props} /> : null);

function StaffReverser(props: { entry: Entry }) {
  const views = useStaffViews();
  return views ? <views.Reverser {...props} /> : views === null && <Unavailable />;
}

export function LazyNews() {
  const parts = useNews();
  return parts ? <parts.News /> : parts === null && <Unavailable />;
}

export function LazySummary(subject: Subject) {
  const views = useSummary();
  return views ? <views.Summary {...subject} /> : views === null && <Unavailable />;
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
