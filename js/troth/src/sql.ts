import { TrothError } from "./error.js";
import { toHex } from "./hex.js";
import { PreciseDate } from "./precise-date.js";
import type { Value } from "./types.js";

export type Parameter = Value | number | Sql;

/** As the core and `troth verify` read it. Bare text takes the type of what it meets, as a quoted literal does. */
type Spelt = null | string | [type: "integer" | "boolean" | "time" | "bytes", text: string];

const QUOTES_AND_COMMENTS =
  /\b[eE]'(?:\\[\s\S]|''|[^'\\])*'|'[^']*'|"[^"]*"|\B(\$(?:[A-Za-z_]\w*)?\$)[\s\S]*?\1|--.*|\/\*[\s\S]*?\*\//g;

/** A statement, or a part of one, with its values kept apart from its text. */
export class Sql {
  /** Text, and between each two pieces of it a value. */
  readonly #pieces = [""];
  readonly #parameters: Spelt[] = [];
  /** Why a value was refused. It is thrown only when the statement is used, so that its transaction fails with it. */
  readonly #refusal: unknown;

  constructor(strings: readonly string[], values: readonly Parameter[]) {
    try {
      strings.forEach((text, n) => {
        this.#write(text);
        if (n < values.length) this.#add(values[n]);
      });
    } catch (error) {
      this.#refusal = error;
    }
  }

  /** A whole statement, with `$1` for its first parameter. Anything that only looks like an `Sql` is refused. */
  static spell(statement: Sql): { text: string; parameters: Spelt[] } {
    if (!(statement instanceof Sql)) throw new TrothError("invalid", "write a statement as sql`SELECT ...`");
    if (statement.#refusal) throw statement.#refusal;
    // Without the space, a digit that follows would become part of the number.
    const after = (piece: string) => (/^\w/.test(piece) ? ` ${piece}` : piece);
    const text = statement.#pieces.reduce((text, piece, n) => `${text}$${n}${after(piece)}`);
    if (text.replace(QUOTES_AND_COMMENTS, "").split("$").length !== statement.#pieces.length) {
      throw new TrothError("invalid", "a value stands inside quotes or a comment, or a $ outside them");
    }
    return { text, parameters: statement.#parameters };
  }

  /** The same for two statements only if they are the same, so it can be the key of a cache. */
  toJSON() {
    return Sql.spell(this);
  }

  #write(text: string) {
    this.#pieces[this.#pieces.length - 1] += text;
  }

  #add(value: unknown) {
    const isPart = value instanceof Sql;
    if (isPart && value.#refusal) throw value.#refusal;
    const [pieces, parameters] = isPart ? [value.#pieces, value.#parameters] : [["", ""], [spell(value)]];
    pieces.forEach((text, n) => {
      if (n > 0) this.#pieces.push("");
      this.#write(text);
    });
    for (const parameter of parameters) this.#parameters.push(parameter);
  }
}

/**
 * Values never become text, so they cannot change the statement. An `Sql` nests. A backslash is SQL's, not JavaScript's.
 *
 *     sql`SELECT * FROM entries WHERE fund IN (${sql.list([7, 8])}) ${large ? sql`AND amount > ${100_000n}` : sql``}`
 */
export function sql(strings: TemplateStringsArray, ...values: Parameter[]): Sql {
  return new Sql(strings.raw, values);
}

/** The items, with commas between. A bare array is refused, since it may have come where one value was expected. */
sql.list = (items: readonly Parameter[]): Sql => {
  // SQL has no empty list. As a bare array it is refused in the same way as any other value.
  if (!Array.isArray(items) || items.length === 0) return new Sql([""], [[] as never]);
  return new Sql(["", ...items.slice(1).map(() => ", "), ""], items);
};

/** SQL that the program did not write itself, such as what a user typed. */
sql.raw = (text: string): Sql => new Sql([text], []);

function spell(value: unknown): Spelt {
  // Half of a surrogate pair has no UTF-8, and would be stored as another letter.
  if (value === null || (typeof value === "string" && !/\p{Surrogate}/u.test(value))) return value;
  if (typeof value === "bigint" || Number.isSafeInteger(value)) return ["integer", String(value)];
  if (typeof value === "boolean") return ["boolean", String(value)];
  if (value instanceof Uint8Array) return ["bytes", toHex(value)];
  if (value instanceof Date && !Number.isNaN(value.getTime())) {
    const micros = BigInt(value.getTime()) * 1000n + BigInt(value instanceof PreciseDate ? value.microseconds : 0);
    return ["time", micros % 1_000_000n ? `${micros}e-6` : String(micros / 1_000_000n)];
  }
  let mend = "it has no type in SQL";
  if (typeof value === "number") mend = "a number must be whole and exact; use a bigint, or text for a decimal";
  if (value instanceof Date) mend = "it is not a time";
  if (Array.isArray(value)) mend = "for a list, use sql.list with an array that is not empty";
  throw new TrothError("invalid", `${String(value)} cannot be a parameter: ${mend}`);
}
