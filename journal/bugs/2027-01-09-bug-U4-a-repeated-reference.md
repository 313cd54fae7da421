---
state: fixed
---

# U4: A reference that was twice in a file stored a gift twice

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** Joined exports stored a gift twice. A refund above its gift took the gift's id, and the gift was stored under the next.

**Cause.** An id counted the earlier lines with its reference, so it depended on the order of the file.

**Fix.** An exact repeat below a repeated header is left out and named. Any other needs `--repeats`. A line is paired with the stored row that has its reference and values at any count, and a new line takes the id that this frees.

**Test.** `import_overlaps::a_reference_that_is_twice_in_a_file_stores_no_gift_twice`.

**Cost, and what is left.** Refusing every repeated reference would have refused gifts with their refunds, which were read rightly. A refund that comes without its stored gift is still rejected, and named, since it looks like a changed line.

**Review.** An independent review found two faults in the first fix. It left out every exact repeat, which lost the second of two equal items of an order. And it still doubled a gift whose description had changed with its refund. Now, if the table holds the id of one new line with other values, all the new lines of that reference are rejected.
