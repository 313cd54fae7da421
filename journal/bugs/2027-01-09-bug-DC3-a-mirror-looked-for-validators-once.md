---
state: fixed
---

# DC3: a mirror looked for moved validators only once

**Found by** an independent test of the guides' recipes.

**How it showed.** A mirror or a candidate that started before the validators called their old addresses for ever, although its `network.json` had the new ones.

**Cause.** Announced addresses in `servers.json` overrule that file, and were read anew only at the start.

**Fix.** While it gets no headers, it asks every address that it knows every 10 s, in each of its three waits.

**Tests.** `a_mirror_that_starts_before_its_moved_validators_finds_them`.
