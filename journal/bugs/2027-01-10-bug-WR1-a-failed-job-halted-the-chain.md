---
state: fixed
---

# WR1: a view's failed job halted the chain for good

**Found by** an independent test of writes.

**How it showed.** With the catalogue within a few bytes of its limit, a view's job failed, and every validator took its store for damaged.

**Cause.** The record of the dropped name takes nine bytes, which can be more than the name. The catalogue that was too large came back as `Malformed`.

**Fix.** The record is left out if it does not fit. That changes no block that could be executed before, so it needs no new rules.

**Tests.** `a_job_can_fail_although_the_catalogue_has_no_room_to_record_the_name_of_its_view`.

**Elsewhere.** Every other `Malformed` of execution was read, and none was found that a block can reach. They report rows that only execution writes, or follow a check at `PROPOSE` or `ENACT`. One rests on a fact that must stay true: a change of rules that waits for its notice is not checked for room in the catalogue, and rules 5 add nothing to it.

**Cost.** In so full a catalogue, a later relation of the same name is not marked as having reused it.
