---
state: fixed
---

# TB3: a cut file stored a cut amount, or committed with the next file

**Found by** an independent test of the proxy.

**How it showed.** Inline rows of a `\copy` were cut within `8,1250`, and `8,12` was stored. In `psql -f a.sql -f b.sql`, the `COMMIT` of b committed the half of a transaction at which a was cut.

**Cause.** DF1's fix had exempted every `\copy`. A second `BEGIN` was passed over.

**Fix.** The reader keeps a hash of the rows in which a file ends without `\.`, and the proxy refuses just that data. A `\copy` from another file is not affected.
A script's second `BEGIN;` fails if the transaction that its first began has written.

**Test.** In `troth: proxy::damaged_scripts`, `a_cut_file_stores_nothing_although_a_sound_one_follows`.

**Cost.** Inline rows need their `\.`. A script that repeats its `BEGIN;` after a write fails, where PostgreSQL only warns.
At a terminal, and with `-c`, a second `BEGIN` is passed over as before.

**Review.** An independent review found that the first fix also refused a script that includes one with a transaction of its own. A second `BEGIN` now passes while psql still has the files of the first open, and one more.
