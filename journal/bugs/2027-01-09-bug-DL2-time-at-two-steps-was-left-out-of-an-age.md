---
state: fixed
---

# DL2: time at two steps was left out of an answer's age

**Found by** the test that delays each step of a request in turn.

**How it showed.** With 500 ms at the step that records which servers a client has asked, an answer that was 600 ms old stated 100 ms.

**Cause.** Three layers each added their own time to the age, each between two readings of the clock. What passed between two layers was lost, as was the write of that record, which came after the last of them.

**Fix.** A reply travels with the moment at which its age held. All the time since then is added once, after that record is written.

**Test.** `spoilers: ages::a_delay_at_any_step_is_in_the_stated_age_and_lets_no_answer_pass_its_limit`. It lets 0.5, 7 or 15 s pass at each use of the clock, the home or the network, as a stall and as a sleep. It covers single, paged and saved answers, and a transaction's queries.

**Cost.** None.

**Review.** An independent review read the change, and found no fault.
