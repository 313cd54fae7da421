// When two names are one payee's, and which number a new payee gets.

/** Leaves out case, spacing and Unicode form. Accents and vowel signs stay, since they tell people apart. */
export const spelling = (name: string) => name.toLowerCase().normalize("NFC").trim().replace(/\s+/g, " ");

/** A hash (FNV-1a) of the name, so that phones that are offline agree on it. Like an entry's id it has 15 digits. */
export function payeeId(charity: bigint, name: string): bigint {
  const bytes = [...new TextEncoder().encode(spelling(name))];
  const hash = bytes.reduce(
    (hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n),
    0xcbf29ce484222325n,
  );
  return (10n ** 12n + (hash % (9n * 10n ** 12n - 1n))) * 100n + charity;
}
