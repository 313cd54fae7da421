---
area: clients
summary: The linker's relocations say which data a browser's first download can do without
---

# Deferring constants

The first download was 249,304 of its 250,000 bytes in Brotli. Its data section took 24.6 KB of that (measured), because the split moved only code.
Every message of every deferred feature was in it, and the rules of the time zones would have added 32 KB.

| Option | First download (measured) |
|---|--:|
| Before | 249,304 |
| Move the constants and the `dyn` methods that only deferred code reaches, by the linker's relocations | about 239,500 |
| Also defer the parsers of `CASE`, `CAST` and subqueries, and a transaction's own writes | 238,622 |
| The same with [compound queries](2027-01-08-compound-queries.md) added | 242,504 |

Deferring `Operator::apply` and `Lowering::expression` as well failed, since three of the app's views then needed the rest.

The first version took any `i32.const` that equalled a relocated value for a pointer. Small numbers equal places in the table of functions, so once there were more closures it kept
the binder of compound queries and the time zones, and the first part grew by 50 KB. Pointers are now assigned to functions by their places in the file.
That exposed a second mistake: an import in the table was given a stub, and the module was invalid. The build now validates both parts.

The rest has grown from 162 KB to 372 KB with compound queries, and its limit from 250 KB to 400 KB. A browser needs it for its first write.
A third part for the functions and the time zones would undo that, and has not been built.
