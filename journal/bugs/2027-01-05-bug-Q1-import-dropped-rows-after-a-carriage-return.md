---
state: fixed
---

# Q1: an import dropped the rows after a carriage return

**How it showed.** Of a file whose lines end in a carriage return alone, `troth import` stored one row and exited with 0. In other files, a stray
carriage return cut a field short, and what followed it on that line vanished.

**Cause.** `csv-core` ends a record at a carriage return, but counts only line feeds. The import tells records apart by their lines, so it took the
later ones for those of an earlier run.

**Fix.** A strict reader of our own replaces `csv-core`, which cannot report an error. Every record starts on a later line than the last one ended on.
A carriage return alone ends a line if the header ended so, and otherwise makes its line bad.

Three more ways to lose a record in silence were found and closed:

- An empty line in a file of one column, which is how NULL is written, was passed over. It is now a bad line.
- If a bad line could not be printed, the import still recorded it as reported, so no later run named it.
- If the file was cut short during the import, its torn last line was stored. The import now fails if the file has changed.

**Tests.** In `import`: `lines_that_end_in_a_carriage_return`, `a_stray_carriage_return`, `a_bad_line_that_could_not_be_printed` and `a_file_that_is_cut_short`.
`csv/against_postgres.rs` reads 5,000 randomly damaged files. Every line must be accounted for, and PostgreSQL's `COPY` must read the same rows.
We also gave 3,000 such files to the real `troth import`, to `--load` and to `COPY`. No stored row differed, and no line went unnamed.

**Cost.** An import hashes its file three times, and keeps 32 bytes for each 256 KiB. A line feed outside quotes always ends a line, also among lines that end in CR LF, where `COPY` refuses the file.

**Review.** An independent review rewrote a file during its import. The change was noticed only at the file's end, when the new rows had been stored.
With the file put back, the next run called it imported. Each 256 KiB is now compared with its hash before it is parsed: see `import: a_file_that_is_rewritten_and_put_back`.
