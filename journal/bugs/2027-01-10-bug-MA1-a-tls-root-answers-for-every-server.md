---
state: open
---

# MA1: one operator's TLS key answers for another validator

**Found by** an independent review of the code against what it relies on.

**How it shows.** With a validator down, a relay showed a certificate that another operator had issued, and the publisher dated its file.

**Cause.** Any root in `tls_roots` can issue a certificate for any name (KN22), and the publisher believes any `https://` address.

**A fix to try.** Bind each root to its address.

**Test.** The expected failure `kn22_...` in `crates/troth/tests/open-bugs`.
