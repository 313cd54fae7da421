---
state: fixed
---

# TR2: a restart by signatures gave wrong advice beside an intact validator

**Found by** an independent review of recent changes.

**How it showed.** Three of four validators were rebuilt with `--signatures`, and waited for the fourth, which had a later confirmed write. It was started, as their logs asked. They still said that it did not answer, and offered only `--without`, which gives that write up.

**Cause.** The signed block is a fork already, so the handshake keeps the fourth apart. That block is dated just after its parent, so the fourth sees no later history and does not stop either.

**Fix.** The wait is right, since it saves the write, and only the operators can choose between two final blocks. The log and the guides now say to rebuild the others from the intact validator's data.

**Test.** `troth: backups::a_restart_by_signatures_says_how_to_go_on_from_an_intact_validator` follows that advice, and ends with every confirmed write.

**Cost.** None. The wait still needs the operators to end it.

**Review.** An independent review found that the first wording would also have been given beside a second history that already runs, whose writes it would have thrown away.
