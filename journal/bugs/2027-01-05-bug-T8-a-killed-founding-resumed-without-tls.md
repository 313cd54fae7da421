---
state: fixed
---

# T8: a founding that was killed late resumed without TLS

**How it showed.** `troth cluster up --tls --mirrors 2` was killed just after its folder appeared. The same command then resumed that network with plain HTTP.
A repeated address of a mirror also left a network behind, without its mirrors.

**Cause and fix.** As for [P7](2027-01-05-bug-P7-a-power-cut-lost-the-end-of-a-founding.md): all is now made before the one rename.
A founding that is killed earlier leaves a hidden draft, which the next founding in that folder removes. A lock tells a dead draft from a live one.

**Tests.** `founding_crashes` kills the process just before and just after the rename, and tries a bad mirror.

**Cost.** None.

**Review.** An independent review read the order of the syncs, also for `cluster join` and `key new`, and repeated the tests. It found nothing.
