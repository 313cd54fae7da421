---
state: fixed
---

# G99: the longest timeout overflowed

**Found by** a review of the client.

**How it showed.** A query with a timeout of `Duration::MAX` panicked.

**Cause.** The schedule of calls adds and multiplies waits.

**Fix.** A client cuts its timeout and both patiences to 136 years when it is made, in place of a saturating sum at each use.

**Test.** `a_query_may_have_the_longest_timeout`.

**Cost.** None.
