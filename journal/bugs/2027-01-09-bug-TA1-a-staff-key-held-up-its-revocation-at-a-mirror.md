# TA1: a staff key held up its revocation at a mirror

**Found by** an independent test of the promises, as a lead. Its load did not show the wait beside healthy validators, but the test below does, with an upstream that is slow to answer.

**How it showed.** While many writes of a staff key waited at a mirror, its member's `REVOKE KEY` through that mirror waited behind them.

**Cause.** The mempool has one lane for a member's own key and one for its staff. But a mirror shared out its connections to upstreams by member, in the order of arrival.

**Fix.** A write first takes a turn of its lane, and a lane has one turn fewer than its member. The other lane therefore finds one free. No other queue of a server goes by the member alone.

**Test.** `troth: open_files::a_staff_keys_writes_do_not_hold_up_its_revocation_at_a_mirror`.

**Cost.** One key passes on one write fewer at once. If a mirror has so few files that a member gets a single turn, the two lanes alternate, and a revocation waits for one write.
