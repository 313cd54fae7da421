export const fromHex = (text) => Buffer.from(text, "hex");

export const toHex = (bytes) => Buffer.from(bytes).toString("hex");

/** A value or a list of them, as docs/vectors.json would have it. A time is in seconds. */
export function shown(value) {
  if (Array.isArray(value)) return value.map(shown);
  if (value instanceof Uint8Array) return `x${toHex(value)}`;
  if (value instanceof Date) return value.getTime() / 1000;
  return typeof value === "bigint" ? String(value) : value;
}
