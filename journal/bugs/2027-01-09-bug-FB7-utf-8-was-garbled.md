---
state: fixed
---

# FB7: UTF-8 under a mapping's encoding was garbled and doubled

**Found by** an independent test of the clients and connectors.

**How it showed.** A gift was stored as `José Müller`, and from the next export as `JosÃ© MÃ¼ller`.

**Cause.** Every byte has a meaning in windows-1252, so nothing failed.

**Fix.** The file is still decoded once, in the stated encoding. It is refused if it has letters beyond ASCII and is valid UTF-8 throughout. Ordinary pairs such as `É’` are the UTF-8 of rare letters, and do not count.

**Test.** `utf_8_under_another_encoding_is_refused` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** A file that was joined from exports in two encodings is noticed only if each has kept its header.
