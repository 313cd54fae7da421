---
state: fixed
---

# DA1: `troth sql --save` overwrote a key

**Found by** an independent test of the commands.

**How it showed.** `--save` with the name of a key or of `network.json` replaced that file, and exited with 0.

**Cause.** The file was created without a look at what it held.

**Fix.** Only an empty file or a saved answer is replaced, and that by a rename once the new answer is durable.

**Tests.** `a_saved_answer_replaces_only_a_saved_answer` and `a_file_whose_replacement_fails_half_way_stays_whole`.
