# TD17: A newly given time zone doubled the overlap

**Found by** an independent test of imports.

**How it showed.** An earlier release stored an export's times as UTC. This one asked for `--time-zone`, and then stored all of the next export's overlap again.

**Cause.** The time is part of a made id. One row that crossed midnight counted as missing, and that hid all the lookalikes, as in TD4.

**Fix.** That of TD4, which also pairs the rows that are a day off.

**Test.** `import_corrections::lines_are_noticed_once_their_zone_is_given`.

**Cost, and what is left.** A row that the zone puts outside the file's days is still stored again, and `a_row_that_its_zone_puts_before_the_first_day_is_noticed` is expected to fail. To pair rows of those days too would take a daily fee for the day before's. Reading each line in UTC as well would be exact, and was not tried.
