/** `next` gives a promise that settles after `ms`, or once it is cancelled. */
export function sleep(ms: number) {
  let wake = () => {};
  const woken = new Promise<void>((resolve) => {
    wake = resolve;
  });
  // A longer one would fire at once. The core sleeps again if it wakes early.
  const timer = setTimeout(wake, Math.min(Math.ceil(ms), 2 ** 30));
  return {
    next: () => woken,
    cancel() {
      clearTimeout(timer);
      wake();
    },
  };
}
