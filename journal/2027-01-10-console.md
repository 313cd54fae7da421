---
area: clients
summary: The console reads proposals with the commands' own Rust in a second wasm module, and a key file is a JWE that the browser never holds alone
---

# A console, and keys for people without a terminal

## The problem

Admitting a charity took 30 commands, nothing told a member that a proposal waited, and only a shell could revoke a lost phone.
The one graphical client knew only Openhand's tables.

## Where the plain words come from

A member approves what the words say, so a second implementation in TypeScript would be a second chance to say something false.

| Option | Outcome |
|---|---|
| Put the reader into the client's deferred part | Not built. Every phone's service worker fetches that part, and it is already over its target. |
| Build the whole client a second time, with a feature | Not built. It repeats the slowest step of the build, and the SDK would need a second engine. |
| A module that has no client, and asks the SDK for rows | Chosen. It takes 570 KB before compression, and only `troth/governance` loads it. |

The reader used to hold its queries to one height by editing their plans. The SDK takes only text, so the height is now in the SQL.
A query of all versions cannot have `AS OF`, and leaves out later versions by a condition.

The client gained one export, the encoded catalogue, for 30 bytes in Brotli. The app's page for authorising a phone moved out of its first download,
which therefore fell from 294,413 to 293,759 bytes (the script, the styles, the worker and the core, each in Brotli).

A form shows its proposal before sending it. The page signs the statement, and the module describes the signed bytes, so it needs no SQL parser.

## The format of an encrypted key

| Option | Outcome |
|---|---|
| age, with scrypt | Written first, and dropped before it was compiled. The crate added 44 others to the validator's binary, among them translations and post-quantum ciphers. |
| Encrypted PKCS #8 | Not built. WebCrypto cannot read it, and its usual cipher does not authenticate the key. |
| JWE, with PBKDF2 and AES-GCM | Chosen. Rust uses aws-lc, which TLS already links, and the browser uses the `jose` library on WebCrypto. |

The price is that PBKDF2 is not memory-hard, and that about 50 lines of Rust lay out the container. It runs a million rounds of SHA-512,
and a passphrase needs 12 characters. The browser test opens each side's files with the other.

## Nobody loses the only copy

A key that WebCrypto makes and cannot export is safe from theft, but it dies with the browser's storage. For a member that means a vote of all the others.
So the console has no such key. A new key exists only as a downloaded file, and the page shows its public key only after that file has been opened again.
The browser's copy is a convenience.

A staff key stays unexportable, since a manager can grant another. Its unsent entries are what can be lost. Safari deletes all of a site's storage at once,
so nothing can be left behind to tell of it. The app therefore warns beforehand, and offers a copy. It also keeps a note in `localStorage`, which helps where only the database goes.

## The metric

A server uses the checks of `ENACT` to leave out proposals that are outdated, or else an alert would fire for their 30 days.
It examines 64 proposals, and counts the rest as waiting for everyone. So a flood costs a scrape little, and can hide nothing.

## Times

These are single runs in Chromium on a machine with a load of over 100, so they show only the order of magnitude.

| View | Time | Proof |
|---|--:|--:|
| A page of the demo's 156,755 entries | 0.16 s | 7 KB |
| A page of their history | 0.22 s | 13 KB |
| The first 1,000 rows of `SELECT * FROM entries` | 1.7 s | |
| 5 open proposals, with the page's start | 1.6 s | 12 KB |
| 1,000 open proposals of 1 KB each, with the page's start | 3.0 s | 1.2 MB |
| The first 100 rows of the view `charity_days` | 7.7 s | 8.3 MB |

The review below found the cause of the last. A list of proposals downloads each in full, so a page waits five times as long as a refresh took before it asks again.

## What went wrong

The app's function for times removed `.000` wherever it stood, so it wrote `05.000006` as `05006`. The console's test with a precise time in a primary key found that.
Playwright could not drive Debian's Firefox, so Firefox was tried once with Puppeteer. It browsed, saved a proof, unlocked a key and approved.

## An independent review

These broke, in Chromium or in the commands, and are fixed:

- **The words of a proposal could deceive the eye.** `'secret'` looked the same with a zero-width space or a Cyrillic letter in it, and `א - 100 > 5` was shown as `5 < 100 - א`.
  Escaping a list of invisible characters would have left the other two, and escaping all would make other scripts unreadable. So such a line is given twice, the second time with codes.
- **The right passphrase could fail.** An accent that was typed as a character of its own made another key, and so did the byte order mark of a passphrase file from Windows. The commands also refused a key file with that mark.
- **`troth key encrypt` kept the old passphrase** if a file supplied it, and reported success. It now refuses.

These held: newlines and overriding marks in names, links that hold a write, another network or SQL in a page's place, a query's tail behind many blanks, formulas in CSV,
four billion iterations in a key file, the idle lock, and paths that lead out of the console's folder. Staff names, titles and cells can still hold look-alikes.

`charity_days` is slow because one of its keys is the comparison `amount < 0`. `place_of` in `pushdown/wanted.rs` knows only columns and periods, so the `LIMIT` stays with the client and every group is proven.
On 8,000 groups the first 100 took 116.6 KiB with such a key, and 2.7 KiB without. The cure must sort a band as its comparison sorts, and changes what the verifier accepts, so it was left as VL1, which has since been fixed.
