---
state: fixed
---

# DR12: `now()` moved within a transaction of the proxy, and rows were lost

**Found by** an independent test with drivers.

**How it showed.** Under `READ COMMITTED`, a transaction copied the rows with `due < now()` to an archive and deleted them. It copied 22, deleted 42, and committed.

**Cause.** Only a query fixed the time. A write that the client computes took that of its own reply, and the last write of a message left it to validators.

**Fix.** The first reply to any statement fixes the time, at every level. A last write after such a statement is given that time too.

**Test.** `now_does_not_move_within_a_transaction`, in `crates/troth/tests/troth/proxy/now.rs`.

**Cost.** None.
