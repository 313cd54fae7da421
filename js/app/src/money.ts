// Money is a bigint of cents from the ledger to the screen. The ledger names no currency, so neither do we.

/** `-1234.50`, for programs. */
export function decimal(cents: bigint): string {
  const digits = (cents < 0n ? -cents : cents).toString().padStart(3, "0");
  return `${cents < 0n ? "-" : ""}${digits.slice(0, -2)}.${digits.slice(-2)}`;
}

/** `−1,234.50`, for people. */
export function money(cents: bigint): string {
  return grouped(decimal(cents)).replace("-", "−");
}

export function signedMoney(cents: bigint): string {
  return (cents > 0n ? "+" : "") + money(cents);
}

export function grouped(number: string | bigint): string {
  return String(number).replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));
}

/**
 * Reads `1,250.50`, `1 250,50`, `1.250,50`, `12,34,567` or `.50`, in the digits of any script. A comma before three digits groups thousands, since no amount has
 * three decimals. A point does so only before a decimal comma, since `1.250` may be a slip for 1.25.
 * One amount cannot use commas in both ways, since `1,000,00` may lack a zero.
 */
export function parseMoney(written: string): bigint | undefined {
  const typed = withLatinDigits(written).replace(/^\s*[1-9]\d?(,\d\d)+,\d{3}(?=(\.\d\d?)?\s*$)/, (lakhs) =>
    lakhs.replaceAll(",", ""),
  );
  if (/,.*,\d\d?$/.test(typed.trim())) return undefined;
  const text = /^[1-9]\d{0,2}(\.\d{3})+,\d\d?$/.test(typed.trim()) ? typed.replaceAll(".", " ") : typed;
  const parts = /^(\d{1,20}|[1-9]\d{0,2}(?:(?:,\d{3}){1,6}|(?:\s\d{3}){1,6})|(?=[.,]))(?:[.,](\d{1,2}))?$/.exec(
    text.trim(),
  );
  return parts ? parseNumber(parts[1]?.replace(/\D/g, "") + (parts[2] ?? "").padEnd(2, "0")) : undefined;
}

/** Unicode has each script's digits in a row from 0 to 9, and some such rows adjoin. Arabic has its own separators too. */
export function withLatinDigits(text: string): string {
  const placeOf = (code: number): number =>
    /\p{Nd}/u.test(String.fromCodePoint(code - 1)) ? placeOf(code - 1) + 1 : 0;
  return text
    .replace(/\p{Nd}/gu, (digit) => `${placeOf(digit.codePointAt(0) ?? 0) % 10}`)
    .replace(/[٫．]/g, ".")
    .replace(/[٬，]/g, ",");
}

/** A whole number that fits in a BIGINT. */
export function parseNumber(text: string): bigint | undefined {
  if (!/^-?\d{1,30}$/.test(text.trim())) return undefined;
  const number = BigInt(text);
  return BigInt.asIntN(64, number) === number ? number : undefined;
}
