---
state: fixed
---

# TD6: joined exports without references doubled their overlap

**Found by** an independent test of imports.

**How it showed.** Two overlapping statements in one file gave 75 rows for 60 gifts.

**Cause.** Only lines with a reference were compared with earlier ones.

**Fix.** A line that recurs below a repeated header needs `--repeats`, if a different line next to it recurs too, or if its running balance does.
Asking about every such line would refuse a statement whose pages part two equal gifts.

**Test.** `the_overlap_of_joined_exports_is_not_doubled`, with the control `equal_gifts_on_two_pages_stay_two`.

**Cost.** Each line with an id made from values takes two more counters in the scratch file. That time was not measured. An overlap of one line with no balance still counts as two equal gifts, as the manual says.
