# The servers' CPU against the release

**The goal was half of the CPU that the release (`ca92e14`) uses, and it was missed. `00cb746` uses 83%.**
The median fell from 268.2 s to 222.3 s, and the goal is 134.1 s. That is about a third of the saving we wanted. Reaching the goal would take another 88 s, which is 40% of what is left.

## The runs

```sh
troth bench --servers 4 --tls --visits --think 500 --linger 500 --ids random --rows 8000000 \
    --queries-per-s 16667 --rows-per-s 5000 --seconds 30 --format json
```

Both commits were built with `cargo build --release --locked`. They ran in turn, without a warm-up run, on an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB of memory.
Each commit supplied its own load generator, which shared the machine. Every run is shown, in order (*measured*). No request failed, and no compared answer was wrong.

| Commit | Servers' CPU, s | Queries a second | Rows a second | Query p99, ms | Write p99, ms |
|---|--:|--:|--:|--:|--:|
| `ca92e14` | 308.2 | 16,675 | 4,995 | 37.5 | 447 |
| `00cb746` | 224.4 | 16,647 | 4,961 | 32.6 | 389 |
| `ca92e14` | 266.7 | 16,668 | 4,960 | 30.3 | 379 |
| `00cb746` | 219.9 | 16,657 | 4,966 | 33.0 | 386 |
| `ca92e14` | 268.2 | 16,688 | 4,987 | 30.5 | 379 |
| `00cb746` | 222.3 | 16,678 | 4,984 | 32.7 | 386 |

The host disturbed the first run: the cores waited for it for 6.6 s, against 0.5 to 0.8 s in the others. The saving of 46 s exceeds the release's range of 41 s, even with that run included.

**Latency is slightly worse.** Against the release's two quiet runs, the query p99 rose by about 2 ms and the write p99 by about 7 ms. These runs do not show which change caused that.
They also say nothing about overload, faults or capped memory, or about commits after `00cb746`.

## What each change gained by itself

Each was measured in its own setting, so the gains cannot be added up.

| Change | Gain | Measured on |
|---|---|---|
| [A shorter way from socket to proof](2027-01-08-refuse-before-the-handshake.md#from-socket-to-proof) | 13% of the servers' CPU | The benchmark on one machine |
| [Flat nodes in the cache](2027-01-08-flat-nodes-in-the-cache.md) | A sixth of the CPU for proving, with a small cache | One proving thread |
| [Merging and hashing in batches](2027-01-08-merging-and-hashing-in-batches.md) | 21% of the CPU for an insert, and 26% for an update | One database, without a server |
| [A cheaper intake](2027-01-08-a-cheaper-intake.md) | About 7 µs of the 180 that a row costs a validator | Twelve validators, without queries |
