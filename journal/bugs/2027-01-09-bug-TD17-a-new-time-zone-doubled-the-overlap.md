---
state: fixed
---

# TD17: A newly given time zone doubled the overlap

**Found by** an independent test of imports.

**How it showed.** An earlier release stored an export's times as UTC. This one asked for `--time-zone`, and then stored all of the next export's overlap again.

**Cause.** The time is part of a made id. One row that crossed midnight counted as missing, and that hid all the lookalikes, as in TD4.

**Fix.** With `--time-zone`, each line is also sought as it reads in UTC, and such a row is a lookalike.

The first fix was only that of TD4, which pairs rows that are a day off. An independent test of it (TF6) still doubled all 183 lines of an overlap, since round gifts have too few different amounts to tell. TD3's fix had meanwhile sent more files that way.

**Tests.** `lines_are_noticed_once_their_zone_is_given` and `a_row_that_its_zone_puts_before_the_first_day_is_noticed`.

**Cost.** An import with a zone and ids that are made from values reads its period twice. A new line needs `--lookalikes new` if an equal gift was stored exactly the zone's offset apart.
