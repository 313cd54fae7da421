// An entry is back-dated if it was written over a week after its month had ended. This turns that rule into versions,
// which a query can compare with `_since`.

export const GRACE_DAYS = 7;
export const VERSIONS_PER_BLOCK = 65_536n;
const GRACE_MS = GRACE_DAYS * 86_400_000;

/** A write from `version` on is back-dated if its entry is dated before `before`. */
export interface Cutoff {
  before: Date;
  version: bigint;
}

/** The last write of an entry that is dated in `month`. */
export interface LastWrite {
  month: Date;
  version: bigint;
  written: Date;
}

/** The first block that is dated at or after a time. It does not find the newest block. */
type FindBlock = (ms: number) => Promise<{ height: bigint; ms: bigint } | undefined>;

export const isBackDated = (row: { at: Date; version: bigint }, cutoffs: Cutoff[]) =>
  cutoffs.some(({ before, version }) => row.at < before && row.version >= version);

export const isLate = (at: Date, written: Date) => +written >= endOf(firstOf(at)) + GRACE_MS;

/** It looks up at most one block for each month of the chain's life, however many months have entries. */
export async function cutoffsOf(lastWrites: LastWrite[], firstBlockFrom: FindBlock): Promise<Cutoff[]> {
  const late = lastWrites
    .map((write) => ({ ...write, endMs: endOf(write.month) }))
    .filter(({ month, written }) => isLate(month, written))
    .sort((a, b) => a.endMs - b.endMs);
  const ends = new Map<bigint, number>();
  let block: Awaited<ReturnType<FindBlock>>;
  for (const { endMs, version, written } of late) {
    if (!block || block.ms < endMs + GRACE_MS) {
      const newest = { height: version / VERSIONS_PER_BLOCK, ms: BigInt(+written) };
      block = (await firstBlockFrom(endMs + GRACE_MS)) ?? newest;
    }
    ends.set(block.height, endMs);
  }
  return [...ends].map(([height, endMs]) => ({ before: new Date(endMs), version: height * VERSIONS_PER_BLOCK }));
}

/** All months before 1970 count as one, since a writer may choose a time that no Date can hold. */
const endOf = (month: Date) => Math.max(0, new Date(month).setUTCMonth(month.getUTCMonth() + 1)) || 0;

const firstOf = (at: Date) => new Date(new Date(0).setUTCFullYear(at.getUTCFullYear(), at.getUTCMonth()));
