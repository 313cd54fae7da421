---
state: fixed
---

# BA4: Erased names were blank

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A statement said "Payment to · Water", a greatest payee had no title, and a notice kept a fund's erased name.

**Cause.** An empty name passed for a name, and a notice read its fund's name once.

**Fix.** The number stands in for the name, with the date of the erasure. A notice asks for the name as any view does.

**Test.** "an erased name gives way to its number and a mark, also in a notice that was not dismissed" in `js/app/test/erasure.test.ts`.

**Cost, and what is left.** One query every 15 s for each notice that is shown.
