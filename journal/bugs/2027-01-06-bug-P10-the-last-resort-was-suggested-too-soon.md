---
state: fixed
---

# P10: a server that was only slow to catch up suggested the last resort

**How it showed.** A server whose `data` had been restored logged `troth disk vouch --despite-lost-votes` after 5 s, and every 15 s from then on, while the chain moved and it only had blocks to execute.
Its status and `troth status` did so at once. An independent review noted it. The text named a condition, but an operator who ran the command would have let that server vote twice.

**Cause.** The advice depended only on whether votes were known to be lost.

**The fix.** The command is named only once the server has for 20 s neither executed a block nor heard of a newer certificate. Until then the advice says that no command is needed.
The status has the new field `restore_stuck`, from which `troth status` chooses the same words.

**Test.** `troth: restores::the_last_resort_is_not_suggested_to_a_server_that_is_only_slow` fails without the fix. `no_fork_after_old_data_is_put_back` still finds the command where the chain cannot move.

**Cost.** In a real halt the command appears 20 s later.

**What is left.** A server that is cut off from its peers, or whose rounds take over 20 s, cannot tell that from a halt. So the advice still calls the command the last resort, and sends the operator to `docs/halts.md` first.

**Review.** An independent tester twice halted a real chain that needed such a server. Its log said at first that no command was needed, and named the last resort after about 21 s. The tester found no fault.
