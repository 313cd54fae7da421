/**
 * A `Date` that also keeps microseconds, which a time in an answer may have. As a parameter it is that exact time, so a
 * row can be found again by its time.
 */
export class PreciseDate extends Date {
  /** Those beyond its milliseconds, from 0 to 999. */
  readonly microseconds: number;

  constructor(unixMicroseconds: bigint) {
    const rest = ((unixMicroseconds % 1000n) + 1000n) % 1000n;
    super(Number((unixMicroseconds - rest) / 1000n));
    this.microseconds = Number(rest);
  }

  override toISOString(): string {
    return super.toISOString().replace("Z", `${String(this.microseconds).padStart(3, "0")}Z`);
  }
}
