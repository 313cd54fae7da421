---
state: limit
---

# H3 and A13: a validator took the ids of another member's inserts

**How it showed.** A validator with a member's key had 40 of 40 of another member's inserts rejected, by writing rows with the same ids first.
In the app, a payment ended as refused.

**Cause.** All members draw from one space of ids, and every validator hears of a transaction before it is in a block.

**Fix.** `examples/openhand/safeguards.sql` requires that the id of a fund or an entry ends in its charity's number. The demo is founded with it, the README
recommends it, and the app draws its ids so. A founding warns of each primary or unique key of an owned table that does not decide the owner.

**Tests.** `answers/safeguards: no_member_can_take_the_id`, `bad_input: a_founding_says_what_its_schema`, and the app's test of the demo, which records a payment.

**Cost.** Writers must choose such ids, and the example allows 100 charities. The benchmark's schema is unchanged, and so stays open. Two ids in the test `app` changed with the demo's.

**A wrong guess.** The README advised putting the owner into the primary key. For `funds`, that would let any charity have a fund 7, and add to its totals.

**Review.** An independent review ran the thieving validator again. It had 39 of 40 inserts rejected without the safeguards, and none with them. In a browser, a payment was saved
although another charity had tried its id first. The warnings missed tables without an owner, foreign keys that let one member block another's `DELETE`,
and rules over sums that members share. They now name those, as `exposure::tests::each_way_to_spoil` shows.
