---
state: open
---

# E8: a write committed after its `--expire`

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** The request for the time took 8 s on its way out. A write with `--expire 3` was then stored 9 s after it had been signed.

**Cause.** The life counted from the latest that the network's time could be, which adds the whole round trip to the stamps.

**The fix.** If the caller has chosen a life, at most a second of the round trip counts. A slower reading is not used for a second write.

**Tests.** `spoilers: ages::a_slow_time_reading_does_not_lengthen_the_life_that_a_write_was_given`.

**Cost.** If it was the reply that was slow, the write expires sooner than asked. The default life is unchanged for that reason: on a slow link it would let sound writes expire.

**An attempt at the rest.** We counted the default life in the same way, and `nor_does_it_lengthen_the_usual_life` then passed. But a slow reading can then serve only one write.
With replies that took 1.5 s, four writes made four requests for the time, where one reading serves for five minutes. Replies are that slow in an overload, which further calls prolong, so the attempt was dropped.
Keeping the slow reading would take its whole round trip off the life of every later write. The outcome that a writer is told is true either way.
