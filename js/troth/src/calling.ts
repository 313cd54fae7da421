import { fromCore } from "./error.js";
import { makeTimeExact, warrantIn } from "./warrant.js";

let lastHandle = 0;

/** Names a query or a transaction to an engine. */
export function newHandle(): number {
  return ++lastHandle;
}

/** For a call with no result. If it fails, the worker is gone, and the next request says so. */
export function tell(call: Promise<void>) {
  call.catch(() => {});
}

/** The core drops its work when `cancelled` settles. It always does in the end, or the core would hold it for ever. */
export async function callUnless<T>(
  signal: AbortSignal | undefined,
  intoCore: (cancelled: Promise<void>) => Promise<T>,
): Promise<T> {
  signal?.throwIfAborted();
  let cancel = () => {};
  const cancelled = new Promise<void>((resolve) => {
    cancel = resolve;
  });
  signal?.addEventListener("abort", cancel);
  try {
    const result = await intoCore(cancelled);
    makeTimeExact(warrantIn(result));
    return result;
  } catch (thrown) {
    signal?.throwIfAborted();
    throw fromCore(thrown);
  } finally {
    signal?.removeEventListener("abort", cancel);
    cancel();
  }
}

/** Stops waiting for work that cannot itself be stopped. */
export function unless<T>(signal: AbortSignal | undefined, work: () => Promise<T>): Promise<T> {
  return callUnless(signal, (cancelled) => Promise.race([work(), cancelled.then(() => Promise.reject())]));
}
