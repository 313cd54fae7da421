import { TrothError } from "./error.js";
import { toHex } from "./hex.js";
import type { Value } from "./types.js";

export type Parameter = Value | number | Sql | readonly Parameter[];

/** A statement, or a part of one, with its values kept apart from its text. */
export class Sql {
  /** Text, and between each two pieces of it a value. */
  readonly #pieces = [""];
  /** Each takes the type of what it meets, as a quoted literal does. */
  readonly parameters: (string | null)[] = [];

  constructor(strings: readonly string[], values: readonly Parameter[]) {
    strings.forEach((text, n) => {
      this.#write(text);
      if (n < values.length) this.#add(values[n] as Parameter);
    });
  }

  get text(): string {
    // Without the space, a digit that follows would become part of the number.
    const after = (piece: string) => (/^\w/.test(piece) ? ` ${piece}` : piece);
    return this.#pieces.reduce((text, piece, n) => `${text}$${n}${after(piece)}`);
  }

  #write(text: string) {
    this.#pieces[this.#pieces.length - 1] += text;
  }

  #add(value: Parameter) {
    if (value instanceof Sql) {
      value.#pieces.forEach((text, n) => {
        this.#write(text);
        if (n < value.parameters.length) this.#add(value.parameters[n] ?? null);
      });
    } else if (Array.isArray(value)) {
      value.forEach((item, n) => {
        if (n > 0) this.#write(", ");
        this.#add(item);
      });
    } else {
      this.parameters.push(spell(value));
      this.#pieces.push("");
    }
  }
}

/**
 * Values never become text, so they cannot change the statement. An `Sql` nests, and an array is a list with commas.
 *
 *     sql`SELECT * FROM entries WHERE fund IN (${[7, 8]}) ${large ? sql`AND amount > ${100_000n}` : sql``}`
 */
export function sql(strings: TemplateStringsArray, ...values: Parameter[]): Sql {
  return new Sql(strings, values);
}

/** SQL that the program did not write itself, such as what a user typed. */
sql.raw = (text: string): Sql => new Sql([text], []);

function spell(value: unknown): string | null {
  if (value === null || typeof value === "string") return value;
  if (typeof value === "bigint" || typeof value === "boolean" || Number.isSafeInteger(value)) return String(value);
  if (value instanceof Uint8Array) return `\\x${toHex(value)}`;
  // Dropping a fraction of a second would change what a comparison means.
  if (value instanceof Date && value.getMilliseconds() === 0) return value.toISOString().replace(".000Z", "Z");
  let mend = "it has no type in SQL";
  if (typeof value === "number") mend = "a number must be whole and exact; use a bigint";
  if (value instanceof Date) mend = "a time must be a whole second; call setMilliseconds(0)";
  throw new TrothError("invalid", `${String(value)} cannot be a parameter: ${mend}`);
}
