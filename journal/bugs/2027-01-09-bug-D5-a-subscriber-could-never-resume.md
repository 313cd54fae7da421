---
state: fixed
---

# D5: a subscriber behind many unwanted rows could never resume

**Found by** an independent test of the clients and the proxy.

**How it showed.** Every try ended with "over 8388608 bytes of proof without yielding a row".

**Cause.** The range of heights was narrowed only when rows filled the memory.

**The fix.** It is narrowed for that error too. `troth watch` also stores its cursor every 10 s without a change.

**Tests.** `spoilers: backlogs`.

**Cost.** One budget of proof is wasted for each narrowing. A single block over the budget still needs a greater one.
