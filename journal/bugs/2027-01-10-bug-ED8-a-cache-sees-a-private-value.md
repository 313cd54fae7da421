---
state: open
---

# ED8: a cache is sent the value that a private subquery has found

**Found by** an independent test of retired keys and caches.

**How it shows.** `WHERE fund IN (SELECT fund FROM gifts WHERE trim(memo) = 'Ann')` asked the cache for Ann's fund, although `memo` is private.

**Cause.** `Cache::may_see` sees a scan's condition, but not the filter that the client applies.

**A fix to try.** Judge the whole plan's filters too.

**Test.** The expected failure `ed8_...` in `crates/troth/tests/open-bugs`.
