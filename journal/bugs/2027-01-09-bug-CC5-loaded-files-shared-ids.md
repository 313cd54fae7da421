---
state: fixed
---

# CC5: A second loaded file got the first one's generated ids

**Found by** an independent test of the tools for operators.

**How it showed.** Two `--load` files for a table with an identity founded no network, or held an id twice if the key had a further column.

**Cause.** Each file was numbered from 1.

**Fix.** A row whose number is taken gets the next id above the greatest, and a UUID that is taken is drawn again. Every load that gave distinct values yields the same state as before.

**Test.** `import_times::the_rows_of_several_loaded_files_get_distinct_ids`.

**Cost, and what is left.** To check or join a network whose first state holds an id twice, write those ids into its files.
