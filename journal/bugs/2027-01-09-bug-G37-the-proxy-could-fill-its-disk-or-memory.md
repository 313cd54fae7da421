---
state: fixed
---

# G37: the proxy could fill its disk or its memory

**Found by** a review of the documented limits.

**Cause.** Nothing bounded the temporary files of answers. Long statements were parsed one at a time, but 200 clients could each hold such a plan while servers answered. The wait to be parsed was a plain lock, which no timeout or cancellation ended.

**The fix.** All temporary files together may take half of the disk's room. Queries of over 16 KiB wait while 4 MiB of them are running. Both waits end at the statement's timeout or cancellation.

**Tests.** In `troth-proxy`: `long_answers_share_a_limit_on_the_disk`, `long_queries_wait_for_each_other` and `a_cancellation_ends_the_wait_for_a_turn`. The peak with 200 clients was not measured.

**Cost.** An answer that needs over half of the free disk is refused. Only four queries of the greatest length run at once.

**Other options.** A fixed limit on the files would be too high for a small disk, and would refuse exports on a large one. Refusing long queries would fail those that merely have long lists.
