---
state: partly fixed
---

# CH7: a change that fell due in a halt stopped the chain again (OP4)

**Found by** independent tests of the chain and of the operators' tools.

**How it showed.** Validators were vouched for, or restored from a backup, after a notice had run out. The first blocks changed the committee, and all entered the epoch in doubt.

**Cause.** This is G4. The change was made before any validator could announce its incarnation.

**Fix.** Under rules 5, a due change of the committee waits until the chain has run for 20 s since a gap of 3 s in its dates, and for 120 blocks at most.

**Tests.** `a_change_of_validators_that_falls_due_in_a_halt_or_just_after_it_waits_until_the_chain_has_run_for_20_s`, and the test after it. The other tests of notices now make a block each second, since one jump of the date is a halt.

**What is left.** Under rules 4 a second vouching is still needed, and docs/halts.md now says so. An `ENACT` without a notice within seconds of a restore is still G4.

**Fixes without a vote,** which were worked through and not built:

- Put the announcements into the first block. But a validator neither takes nor hears transactions until it has a header from after its start, and after a restart they must be signed under a name that does not exist yet.
- Date the first blocks before the change is due. But the naming block must have today's date, or two restarts from one backup could share a name.
