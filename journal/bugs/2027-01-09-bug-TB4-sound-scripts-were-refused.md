---
state: fixed
---

# TB4: sound scripts of psql were refused as cut off

**Found by** an independent test of the proxy.

**How it showed, and the causes.**

| Refused | Cause | Fix |
|---|---|---|
| A write by `\gset`, in a shell's `while read` loop | The standard input counted as a script that was not understood | It is passed over while another open file has such a command |
| The same, before a last `COMMIT` or `WITH` that had no `;` | Only `SELECT` was known to be harmless | The other verbs that change no row are listed |
| `-f setup.sql -c 'DELETE ... WHERE ...'` | The file's `;` counted against the `-c` | It does not, where the proxy sees psql's arguments |
| A `COPY` in a later message of several statements | The demand for a marker was left from an earlier message | It is worked out as the data arrives |

**Test.** In `troth: proxy::damaged_scripts`, `sound_scripts_run_beside_other_files_and_commands`.

**Cost.** None.

**Wrong guess.** The test also reported a `COPY` whose `\.` has no line end. Letting that pass only moved the error, since the marker then counts as a row of CSV, which a table of one text would store. So it is still refused, with the hint to add the line end.
