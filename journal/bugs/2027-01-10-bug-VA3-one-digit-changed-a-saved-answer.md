---
state: fixed
---

# VA3: changing one digit of a saved answer changed its verified rows

**Found by** an independent test of answers.

**How it showed.** With `"planner":4` in place of 5, a sum with `ILIKE` passed `--expect` as 7, where it was 50,007.

**Cause.** Both the file's SQL and the expected one were read in the dialect that the file named, and older ones know only ASCII letters.

**Fix.** A planner below 5 is refused under rules 4, which no such release could read. Under older rules an honest file cannot be told from an edited one. It verifies with its old rows and a note, but `--expect` is read with today's letters, and must be valid today.

**Test.** `the_author_of_a_saved_answer_does_not_choose_its_letters`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** An honest answer of Troth 0.2 whose query folds case is refused under `--expect`.

**Wrong guesses.** Replaying an old file with today's letters does not work, since the scans differ too.
