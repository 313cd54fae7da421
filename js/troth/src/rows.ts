import { PreciseDate } from "./precise-date.js";
import type { Value } from "./types.js";

/** Rows as `crates/wasm/src/rows.rs` packs them. Each cell has a tag, and takes what it needs from the other three. */
export interface PackedRows {
  count: number;
  tags: Uint8Array;
  numbers: BigInt64Array;
  text: string;
  bytes: Uint8Array;
}

const [NULL, FALSE, TRUE, INTEGER, TIME, TEXT, WIDE_INTEGER, PRECISE_TIME] = [0, 1, 2, 3, 4, 5, 6, 8];

export function unpack<Row>({ count, tags, numbers, text, bytes }: PackedRows, names: readonly string[]): Row[] {
  let tagAt = 0;
  let numberAt = 0;
  let textAt = 0;
  let byteAt = 0;

  function nextValue(): Value {
    const tag = tags[tagAt++];
    if (tag === NULL) return null;
    if (tag === FALSE || tag === TRUE) return tag === TRUE;
    const number = numbers[numberAt++] as bigint;
    if (tag === INTEGER) return number;
    if (tag === TIME) return new Date(Number(number) * 1000);
    if (tag === PRECISE_TIME) return number % 1000n ? new PreciseDate(number) : new Date(Number(number / 1000n));
    const length = Number(number);
    if (tag === TEXT || tag === WIDE_INTEGER) {
      textAt += length;
      const value = text.slice(textAt - length, textAt);
      return tag === TEXT ? value : BigInt(value);
    }
    byteAt += length;
    return bytes.slice(byteAt - length, byteAt);
  }

  // Copying a blank row is several times as quick as building each, and is safe for a column called `__proto__`.
  const blank: Record<string, Value> = Object.fromEntries(names.map((name) => [name, null]));
  return Array.from({ length: count }, () => {
    const row = { ...blank };
    for (const name of names) row[name] = nextValue();
    return row as Row;
  });
}
