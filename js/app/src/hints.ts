// A page that goes by the hint that came with it would go on dialling full servers, or stay away after they have room again.

import { TrothError } from "troth";
import { fetchHint } from "./trust";

const REFRESH_EVERY_MS = 2000;
let fetching: Promise<void> | undefined;

/** A view makes several calls at once, and they share one download. */
function refresh() {
  fetching ??= fetchHint().finally(() => (fetching = undefined));
}

/** Gives the phone the newest hint while `call` is late, and for some seconds after it has ended as busy. The app's host serves that, and no server. */
export async function keepHintFresh<T>(call: Promise<T>): Promise<T> {
  const timer = setInterval(refresh, REFRESH_EVERY_MS);
  try {
    return await call;
  } catch (error) {
    if (error instanceof TrothError && error.kind === "busy") {
      for (const turn of [0, 1, 2]) setTimeout(refresh, turn * REFRESH_EVERY_MS);
    }
    throw error;
  } finally {
    clearInterval(timer);
  }
}
