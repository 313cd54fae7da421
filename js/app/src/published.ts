// A publisher dates the network.json beside the app, which spares a new phone its check for retired validators.

/** `Date` and `Age` are both rounded down to whole seconds. */
const ROUNDING_MS = 2000;

/**
 * For how long, from when it was served, the file's validators cannot retire. It is `NaN` if that is not known.
 * The later of two clocks counts. A phone that is behind would take the file of a stopped publisher for new, and so would a
 * host that is behind, or a cache that repeats an old `Date` with no `Age`.
 */
export function msInOffice(file: string, headers: Headers, askedAt: number): number {
  const servedAt = Date.parse(headers.get("date") ?? "") + 1000 * Number(headers.get("age"));
  return JSON.parse(file).checked?.until_ms - Math.max(servedAt, askedAt) - ROUNDING_MS;
}
