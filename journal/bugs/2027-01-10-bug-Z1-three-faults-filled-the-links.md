---
state: partly fixed
---
# Z1, Z2: Three faults, or a needed laggard, filled the links for good

An independent test of the peak reproduced on one machine what five runs on twelve had shown (L1 and L2). After 25 s with three faulty validators, or with a quorum that needed a slow one, no query was answered although all were back.

**The cause.** A client answered lateness, a refusal or an old header by dialling another server, and no server saw the queue of its link. Beside the laggard, blocks also grew until every header was too old.

**The fix.** [One gate and small blocks beside a laggard](../2027-01-10-one-gate.md), with [patient clients](../2027-01-10-one-schedule-and-one-budget.md). Those entries have the runs, the costs and the wrong guesses.

**The tests.** `crates/troth/tests/collapse/model.py faults` and `laggard`, outside `./check`, and the tests of `gate.rs` and `pace.rs`.

**A lasting or deep shortage** still collapsed after that (`model.py machines`, `faults --short 0.7` and `surge --surge 3`), since every refused visitor dialled every server for each of its queries. [The excess now stays away](../2027-01-10-visitors-that-cannot-be-carried.md) on the notes of a quorum. The tests in `./check` are the client's `tests::overload` and the gate's tests of what it reports.

**What is left.** A network without publishers has nobody to pass the notes on, and can still collapse. Beside the laggard many writes fail.
