---
area: overload
summary: A time reading begins during the TLS handshake, and a larger first window of TCP helps only on sound links
---

# A nonce in the hello, and a larger first window

## The problem

A new visitor waits three round trips, and then for a time reading. With three of twelve validators dead, that reading must cross to another site. An independent review also found that one reply in fifteen
overflows TCP's first window, which puts another round trip into the p99.

## The options

- **Use the hello's random bytes as the nonce,** as the review's prototype did. The transport would then choose the nonce and the moment from which age counts, so freshness would rest on it. We did not build this.
- **Announce the request's own nonce as an application protocol.** We chose this. It costs 45 bytes, and the client's checks do not change at all. A nonce must be unforeseeable but need not be secret, so it may travel in the clear.
  The server drops an early reading after 500 ms, and uses it only for the first request, if that has the same nonce.
- **Raise the first window** by the server's route. No program can set it for one socket, so it is advice in docs/deploying.md.
- **Send the proof first and the reading last.** The review measured 15 to 20 ms for it. We did not build it: it adds a write and a packet to every query while CPU is the scarcer thing, and the open connection's targets are met without it.

## The measurements

Twelve real servers ran in network namespaces, in three sites 80 ms apart, over 500,000 rows. Visitors were 50 ms away with 10 Mbit/s each, and asked 400 queries a second without `whole`. They made no pause for a phone's slower checks.
Each phase lasted 24 s. The cells are p50 / p99 in ms, **each row is one run,** and no request failed. All rows but the first have the nonce in the hello.

| Link | Server | Healthy: open | new | Three dead: open | new |
|---|---|--:|--:|--:|--:|
| sound | CUBIC, before | 68 / 130 | 177 / 242 | 142 / 200 | 249 / 355 |
| | CUBIC | 65 / 126 | 165 / 227 | 143 / 202 | 198 / 325 |
| | CUBIC, 40 packets | 60 / 75 | 159 / 175 | 140 / 157 | 192 / 301 |
| | BBR | 66 / 93 | 166 / 224 | 145 / 173 | 200 / 314 |
| | BBR, 40 packets | 65 / 86 | 166 / 189 | 146 / 171 | 202 / 322 |
| queue of 20 packets, 1% loss | CUBIC | 61 / 191 | 161 / 1,158 | 142 / 454 | 197 / 1,207 |
| | CUBIC, 40 packets | 66 / 392 | 169 / 1,163 | 140 / 466 | 193 / 1,211 |
| | BBR | 74 / 254 | 176 / 519 | 146 / 469 | 202 / 1,207 |
| | BBR, 40 packets | 77 / 228 | 186 / 515 | 146 / 470 | 205 / 1,214 |

The first two rows had four cores of their own, and the others had priority on shared cores. We repeated the first three rows twice while the machine's load average was over 200. Their healthy medians on an open connection ranged from 80 to 291 ms, so they show nothing.

The hello saves one whole round trip with three dead, and about 10 ms otherwise. The larger window saves a round trip at the p99 on a sound link, but doubled CUBIC's p99 on the poor one.

## What remains

With three dead, a new visitor's p99 misses its target of 220 ms. One visitor in 22 tries two dead servers in a row, and each refusal takes a round trip. Only connecting to several servers at once would avoid that, and every visit would pay for it.
