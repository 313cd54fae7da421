---
state: fixed
---

# FS3: a fresh snapshot was given up within seconds

**Found by** the project's own tests, of which one failed in 2 of 7 runs.

**How it showed.** With `catch_up_timeout_ms` at 2,000, a validator began a second, futile state sync 4 s after its first.

**Cause.** By the logs, that timeout also ran while it was still connecting to its peers.

**Fix.** After a snapshot a validator waits at least 20 s. The default of 30 s is unaffected. This change has had no independent review.

**Test.** `troth: finding_peers::a_restart_from_old_copies_goes_on_from_an_intact_newcomer`, which shows it only by chance.

**Cost.** A shorter setting no longer applies after a snapshot.
