---
state: fixed
---

# FB6: a cursor of another history hid changes

**Found by** an independent test of the clients and connectors.

**How it showed.** After a restart from a backup, `watch --cursor` resumed at its old height, and never showed a confirmed row below it.

**Cause.** The cursor was only a height.

**Fix.** A second file, `FILE.header`, names the newest header that the watcher had accepted. It resumes only if the chain proves that header. A second line in the cursor's own file would have broken programs that read it.

**Test.** `troth: watch::a_cursor_of_another_history_is_refused`.

**Cost.** One more synced file for each poll that brings changes, and one more request at a start.

**What is left.** `--after` and the SDKs' `after` are bare heights, which say nothing of their history. `a_bare_height_of_another_history_is_refused` is expected to fail.

The test's own script waits for the watcher to start, so it now ends at the refusal without a verdict.

**[Named histories](../2027-01-10-a-name-for-each-history.md).** Under rules 4 a cursor names its history, and a bare height counts as one of the first. The test is `histories::a_subscriber_resumes_only_after_a_height_of_the_present_history`. The expected failure used a height of another network that had never restarted. A bare number cannot show that, so its successor gives the history too.
