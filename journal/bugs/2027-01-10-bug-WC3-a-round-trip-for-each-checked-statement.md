---
state: partly fixed
---

# WC3: a round trip for each checked statement

**How it showed.** A transaction of a thousand single inserts took seconds, where it had once asked no server before its commit.

**Cause.** A write now fails at its own statement, so each insert asks whether its keys are taken.

**Fix.** After four such questions about one table, and again after 8, 16 and so on, the check asks for the next key that is taken. It remembers the gap up to there, and asks nothing for a key within it.
1,994 single inserts of rising keys into two tables, one with two unique keys and a foreign key, took 28 round trips in place of one each.

**What failed.** Looking for a gap from the second insert on made a short transaction slower, since each unique key then takes a query of its own. An existing test of round trips caught that.

**Other options.** Sending the checks without waiting would report an error at a later statement, which is what savepoints cannot use. Fetching a fixed window of keys suits only integers.

**Tests.** `single_inserts_of_rising_keys_share_a_few_round_trips` in `answers: checked_writes`.

**What is left.** Random keys in a large table, parents that the transaction has not met, updates and deletes still take a round trip each. `single_inserts_of_random_keys_share_a_few_round_trips` is expected to fail.
