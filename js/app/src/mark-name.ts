// The name under which a saved file, and the statement behind it, has the date of a column's erasure.

const NAME_BYTES_MAX = 63;

/**
 * It is `memo_erased_at`, or `erased_at_3` for a third column whose name leaves no room for that. `place` counts from 0, and
 * `free` changes a name that the table has already.
 */
export function markName(column: string, place: number, free: (name: string) => string): string {
  const name = free(`${column}_erased_at`);
  return new TextEncoder().encode(name).length > NAME_BYTES_MAX ? free(`erased_at_${place + 1}`) : name;
}
