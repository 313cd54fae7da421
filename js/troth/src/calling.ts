import { fromCore } from "./error.js";

export function call<T>(intoCore: () => T): T {
  try {
    return intoCore();
  } catch (thrown) {
    throw fromCore(thrown);
  }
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
    return await intoCore(cancelled);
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
