---
state: fixed
---

# E2: Adding `OWNED BY` made an overlapping export be stored twice

**Found by** an independent test of clients across changes and delays.

**How it showed.** Three gifts of 700 were stored as five of 1,000.

**Cause.** The owner and the modulus of an id come from today's rules.

**Fix.** A stored row that means the same as a line is tried against the ids of no owner, and of each column that could have been the owner.

**Test.** `import_overlaps::a_line_is_found_after_the_table_has_gained_or_lost_its_owner`.

**Cost, and what is left.** A line whose values have changed under the same reference is stored as a new one if the rule has changed too.
