---
area: proofs
summary: Ed25519 by the ZIP-215 rules, and BLAKE3
---

# Signatures and hashes: Ed25519 by the ZIP-215 rules, and BLAKE3

**Decision.** A certificate is a list of Ed25519 signatures. Servers and phones check every signature by the ZIP-215
rules, with one verifier written in Rust. Hashes are BLAKE3.

Figures were measured on 2027-01-04 on a Xeon with SHA extensions, natively and as wasm in Chromium 156. "Slow phone"
is that Chromium slowed 6 times. The programs are not kept here.

## The problem

Each answer comes with a header, and headers change four times a second, so a phone checks a new certificate for
almost every query. Our budget on a slow phone is 15 ms for a page of rows, certificate included.

## The options

| 9 signers | Certificate, bytes | Native, ms | Chromium, ms | Slow phone, ms | Code to download, KB (brotli) |
|---|--:|--:|--:|--:|--:|
| **Ed25519 in Rust, one by one** | 624 | 0.39 | 0.94 | **6.1** | 31 |
| Ed25519 in Rust, batched | 624 | 0.18 | 0.45 | 2.9 | 45 |
| Ed25519 by WebCrypto | 624 | | 0.50 | 3.3 | |
| Ed25519 in JavaScript (`@noble`) | 624 | | 4.2 | 41 | 12 |
| BLS multi-signature, `blst` | 95 | 1.1 | 8.0 | 53 | 56 |
| The same, `bls12_381` | 95 | 1.8 | 9.0 | 64 | 100 |
| The same, `@noble` | 95 | | 13 | 97 | 25 |

The BLS rows use short signatures; short keys were a little slower. A BLS threshold signature (about 85 bytes,
computed) was not run: it needs the servers to generate a key together, and does not name its signers.

**Wrong guess.** The trial of the engine ([engine.md](engine.md)) recommended BLS, for its 95 bytes. On a server
either check takes about a millisecond or less. On a slow phone BLS takes 47 ms more, over three times the whole budget,
to save about 530 bytes, which cross a 10 Mbit/s link in 0.4 ms.

Neither scheme lets a phone check a week of headers: 600,000 certificates would take 61 minutes, or 9 hours with BLS
(computed). Catching up has to skip them.

## What failed: libraries disagree on what is a signature

A faulty signer can make a signature that some Ed25519 libraries accept and others refuse. We made 64 certificates, each
with one signature's R shifted by a point of order 8:

| Checked by | Accepted |
|---|--:|
| `ed25519-dalek`, `verify_strict` | 0 |
| WebCrypto | 0 |
| `ed25519-dalek`, `verify_batch` | 6 |
| `@noble`, even with `zip215: false` | 64 |

**Second wrong guess.** From this we first chose `verify_strict`, as the most careful. But the engine checks by the
ZIP-215 rules (read in its source), which are more lenient. One faulty server could then put a signature into a
certificate that servers accept and every phone refuses. Agreement matters more than strictness, so:

- Certificates and transactions are checked by the ZIP-215 rules everywhere. Those rules were written so that single and
  batched checks agree (recalled).
- They let weak public keys through, so such keys must be refused when they are registered.
- There is no second verifier in JavaScript or WebCrypto. The price is that a browser without wasm cannot verify:
  Chromium has none under `--jitless` (measured), nor has iOS in Lockdown Mode (recalled).

## The hash

| ns a hash, SHA-256 / BLAKE3 | 64 B | 100 B | 512 B | 4 KiB |
|---|--:|--:|--:|--:|
| Native, with SHA extensions | 107 / 61 | 110 / 139 | 413 / 507 | 2,886 / 1,144 |
| Native, without | 659 / 64 | 647 / 144 | 1,990 / 507 | 14,323 / 1,150 |
| Wasm | 505 / 110 | 480 / 200 | 2,065 / 735 | 15,615 / 6,020 |

On a server the two are close. In wasm BLAKE3 is 2.4 to 4.6 times as fast, for about 3 KB more code. SHA-256 would have
been affordable too: 1,000 hashes of 100 bytes take 3.1 ms on a slow phone, against 1.3 ms.

## Limits of the measurement

No real phone, ARM processor, Safari or Firefox was tried. Times are warm, and the median of 3 runs (for hashes, the
best of 5-7). Keys were decoded beforehand, except for `@noble`'s Ed25519. The 6.1 ms is for `verify_strict`: the
ZIP-215 check was not timed in wasm.
