# L3: on a slow link an import races its own uploads (open)

**How it shows.** On a link of 1 Mbit/s to 12 idle servers, `troth import` ends after 20 s with no row imported. Told of only one server, it imported 30,000 rows in 17 s. At 2 Mbit/s it finished, but sent three times the bytes.

**The cause.** It sends eight batches at once. Each counts as late while it is still being uploaded, and goes to further servers. The copies share the link, so none arrives.

**What was tried.** A prototype began with one transaction in flight, and sent more at once only while they were quick. Together with the prototypes for L1, it imported those rows in 19 s and sent nothing twice.
It was not tried alone or against the import's tests, and is not in the code. On a slower link one batch would still be late, so a write's turn should begin only when its body has been sent.

**The test.** `troth: known_issues::an_import_on_a_slow_link_does_not_race_its_own_uploads` is an expected failure.
