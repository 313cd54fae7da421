---
state: fixed
---

# U3: An overlapping export was stored twice once a spreadsheet had saved it

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** A bank padded and quoted its texts, the next export lost the quotes, and three lines became five rows.

**Cause.** A made id hashes the text as it is stored, and lines were looked up by that id alone.

**Fix.** The import fetches the stored rows of the file's period, and sorts them with its lines by what they mean. A row belongs to the label if its id can be made again from its own spelling. The line then takes that id. A line with a text key of its own takes the stored spelling of that key in the same way. A run that resumes settles what was signed and plans again, since another file may have brought some of its lines.

**Test.** `import_overlaps::a_line_is_found_however_either_file_spelt_it`. `import_ledgers::the_table_equals_the_ledger_however_it_was_exported`.

**Cost, and what is left.** The first idea was to hash tidied text and look up both ids. That cannot find a padded row of an earlier release from a trimmed file. It would also change the first state that `--load` makes, and have older clients store padded lines again. So the formula stays, and the price is one scan of the period, which needs an index in a large table. With none, one dry run of five lines against 3 million rows took 7.6 s in a debug build, where the release before took 0.04 s. Two imports of different spellings that are under way at once can still both store a line.

**Review.** An independent review ran 23 sequences of imports with this and earlier builds. A line is still stored again if its row was updated and the next file also spells it differently.

**A further fix.** The history holds what an updated row once was, so the import now pairs lines with those versions too, if the row still exists. That is a second scan of the period. Imports of one home and label take turns. The tests are in `import_spellings`. From two homes at once, both can still store a line. The validators see two different keys, and only an id made from the meaning could stop that, which earlier releases would not find. `imports_that_run_at_once_from_two_homes_store_each_line_once` is expected to fail.

**A third fix.** A run of lines whose references have an unknown spelling needs `--lookalikes`, as in G13. Texts that differ in their zeros need `--leading-zeros` where the files seem unrelated, and get a note elsewhere. The test is `texts_that_differ_in_their_zeros_are_not_taken_for_one_in_unrelated_files`.

**The seeded test on 0bbf725c.** With that release's program, `import_ledgers::the_table_equals_the_ledger_however_it_was_exported` fails at seed 0 on U1: a workbook's second sheet is taken for its first. With the home's records deleted before each import, which sets U1 aside, the same seed shows this bug. The table then has 84 rows beyond the ledger's 150, and lacks none.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). Each transaction is aborted if another home has written among the rows that were compared. An unusual spelling is asked about. `imports_that_run_at_once_from_two_homes_store_each_line_once` passes.
