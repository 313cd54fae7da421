---
area: overload
summary: The provider and the key exchange; the CPU and memory of a connection; how certificates are reloaded
---

# Servers and mirrors end TLS themselves

## The problem

Troth spoke only plain HTTP. Anyone on the path could read a donor's queries, a page loaded over HTTPS could reach no server, and the benchmark
left out a cost that every real visitor brings. A proxy in front would hide handshakes from the server's overload control, which must serve them last.
[docs/tls.md](../docs/tls.md) says how TLS works now.

## The provider, the key and the key exchange

Thread CPU for one TLS 1.3 handshake in memory, with rustls: the median of 2,000, taken in turn (*measured*).

| Provider, key exchange, certificate | Server, µs | Client, µs |
|---|--:|--:|
| **AWS-LC, X25519, P-256** | **63** | 140 |
| ring, X25519, P-256 | 90 | 164 |
| AWS-LC, P-256, P-256 | 77 | 153 |
| AWS-LC, X25519 with ML-KEM, P-256 | 83 | 186 |
| AWS-LC, P-384, P-256 | 193 | 278 |
| AWS-LC, X25519, RSA-2048 | 297 | 94 |

- **The first build used ring.** AWS-LC is quicker, the consensus engine already links it, and rustls has deprecated its provider for ring.
- **AWS-LC seeds itself from CPU jitter.** `troth status` took 48 ms of CPU with that, and 8 to 23 without; over plain HTTP it takes 6.
  `.cargo/config.toml` turns it off. Whoever builds the client from another workspace must set the same variable, or pay that once for each process.
- **P-384 is not offered,** since a flood would choose it. Chromium's first message carries an X25519 share, so it needs no extra round trip.
  An OpenSSL that was set up to prefer P-384 did need one.
- **The post-quantum exchange is not offered.** It would cost a third more CPU and about 1 KB more from the server, to protect queries on public rows.
  Adding it is one line in `tls_provider`.
- **Resumption is off.** It saves no round trip, and a ticket links a client's visits.

## What a connection costs

One release server on a machine whose 32 cores were several times oversubscribed, so the CPU figures are high (*measured*).

| | Plain | TLS |
|---|--:|--:|
| Server CPU for 12,050 visits of five queries in 15 s, four pairs of runs side by side, s | 16.0, 14.0, 18.9, 17.1 | 21.7, 19.3, 25.1, 23.1 |
| Resident memory for each of 8,000 idle connections, KiB, without the kernel's | 1.3 to 1.8 | 9.8 to 10.7 |
| The same after a large reply on half of them | 3.3 to 4.1 | 12.9 to 14.0 |

TLS added **440 to 510 µs to a visit,** against an aim of 400 for a whole new connection. The handshake's own computation is a seventh of that.
A profile of bare handshakes showed no hot spot: over a third was the kernel's, mostly switching threads. A lone client that made one connection at a time
cost more still, 550 to 1,300 µs against 140 to 420. These figures need repeating on a quiet machine.
50,000 idle visitors take about 0.5 GB (*computed*), within the 16 KiB that the table of connections counts for each.

**The wrong guess** was that a stalled handshake is small. rustls collects a handshake message of up to 64 KiB, also after the handshake,
and 3,000 clients that stalled within one took **92 KiB each,** where the table counts 64. A limit on the handshake alone would have left the later messages.
So a connection may read only 24 KiB between two pieces of plaintext. One that stalls just short of that takes 51 KiB.
The first version of this limit broke large requests, because the library decrypts many records in one read. The server now takes one at a time.

## Reloading

A server reads its two files every second. A signal would need a hook in each renewal tool, and watching for changes is unreliable through the
symbolic links that certbot and Kubernetes swap. Reading keeps no state, so a half-written pair simply fails one poll and passes a later one.
A problem is logged only when two polls in a row see it. An expired certificate does not stop a validator from starting, since its votes do not use it.

## What TLS gives up

Certificates are checked by the device's wall clock, which nothing else in a client trusts. A browser leaves no choice in that, so the native client does the same.
