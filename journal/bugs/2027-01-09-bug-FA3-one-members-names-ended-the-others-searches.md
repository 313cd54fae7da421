---
state: fixed
---

# FA3: one member's payees made others' searches fail

**Found by** an independent test of the core against the promises.

**How it showed.** After one charity had named 24,000 payees, a search for one name took over 8 MiB of proof in place of 776 bytes.

**Cause.** The default schema had no index on those names.

**Fix.** It has two now, in `name-indexes.sql`. They are a file of their own, since `names.sql` must still give the catalogue that it gave. A running network adds them by a proposal.

**Test.** `troth: old_catalogues::one_charitys_names_do_not_inflate_a_search_under_the_default_schema`.

**Cost.** Each name is stored twice.

Many payees of the very name that is sought are still part of the answer. That is H5, and a condition on the charity avoids it.
