---
state: fixed
---

# Q2: an unclosed quote swallowed rows

**How it showed.** A field that lacked its closing quote took in all rows up to the next quoted field. `troth import` and `--load` both exited with 0.

**Cause.** `csv-core` took the later field's opening quote for the closing one, and accepted the text after it.

**Fix.** A quote may only enclose a whole field. A record that breaks this rule within one line is a bad line. If its quotes span lines, nobody can
tell where it ends, so the import names the line and stops. A bad record of several lines names its last line too.

**Tests.** `import: a_quote_that_is_left_open`, the unit tests in `csv/records.rs`, and the comparison with `COPY` in `csv/against_postgres.rs`.

**Cost.** A quote in an unquoted field, as in `5" pipe`, used to be stored and now stops the import. `COPY` takes it for an opening quote too.
Two stray quotes that happen to form a valid field are valid CSV, and no reader can notice them.

**A wrong guess.** Refusing text after a closing quote is not enough. With a space before the opening quote, the lines inside a memo were imported as rows.

**Review.** An independent review tried quotes among mixed line ends, and records that are too long, with `import` and `--load`. Each was stored unchanged or named.
