// Countries by their numeric codes in ISO 3166-1. The browser knows their names, so the ledger holds none.

/** Codes above this are for private use. */
const CODE_MAX = 899;
/** These have been withdrawn. A browser would give each the name of a successor, such as Russia for the Soviet Union. */
const WITHDRAWN = [62, 172, 200, 230, 249, 278, 280, 530, 532, 536, 582, 720, 736, 810, 830, 886, 890, 891];

// Starting Intl is slow on a cheap phone, so it waits until a page shows a country.
let regions: Intl.DisplayNames | undefined;

export function countryName(code: bigint): string | undefined {
  if (code < 1n || code > CODE_MAX || WITHDRAWN.includes(Number(code))) return undefined;
  const { region = "" } = new Intl.Locale(`und-${`${code}`.padStart(3, "0")}`);
  regions ??= new Intl.DisplayNames("en", { type: "region" });
  return /^[A-Z]{2}$/.test(region) ? regions.of(region) : undefined;
}

/** In the order of their names. */
export function allCountries(): { id: bigint; name: string }[] {
  return Array.from({ length: CODE_MAX + 1 }, (_, code) => ({
    id: BigInt(code),
    name: countryName(BigInt(code)) ?? "",
  }))
    .filter(({ name }) => name)
    .sort((a, b) => a.name.localeCompare(b.name, "en"));
}
