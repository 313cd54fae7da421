---
area: testing
summary: An independent reading and trial of the last changes before 0.3.0 found one leak, in the publisher, and no wrong answer
---
# A last try to break 0.3.0

## What broke
A publisher served its file as it lay on disk. A password in one of its URLs thus went to anyone until the first check had succeeded. That check then wrote the file without the password, and the publisher lost its own way to that server.
It now serves the file written out anew, and does not start on one with credentials for a server. To keep them in memory was the other option, but a restart would have lost them, and a web host serves the same file.

These smaller faults were seen and left:

- The publisher of a local cluster also dates the cluster's own `network.json`, which drops a password that was put there. A copy of the file keeps it.
- A proxy whose two outputs both go to a file now outlives its terminal. One that was started with `SIGHUP` ignored, and writes to its terminal, now ends with it.
- A second `CREATE TYPE` replaces an unused type even in a block that catches `duplicate_object`, where PostgreSQL keeps the first.
- The detail of a unique violation cuts a long text short, since a receipt does.

## What held
Tables of 60,000 and 200,000 rows had extreme integers, runs of NULL, zero bytes, partial indexes and four materialized views. Random queries, of which some came again and again between writes, were compared with PostgreSQL through the proxy.
They had limits on groups by a comparison, JSON arrays and `AS OF`. None of about 5,000 differed, across these events in networks of four validators:

- A rolling upgrade from the previous release, with `SIGHUP` for each upgraded validator, and then the vote for rules 4.
- Views that were built under writes, a lost disk, a restore from a backup, a mirror, a new column and a dropped index.
- 603 flipped bits in one validator's packed store, which it noticed and fetched again.
- A validator from before the quicker packer, on a store that this had written. The same older program also proved every row of that network's backup.

After an erasure, no server gave the value for a query that had been popular before it. Saved answers from before each event still verified.
No password appeared in the output or the files of `sql`, `status`, `header`, `dump`, `mirror`, `backup take` or `cluster export`.

A network with its own `tls_roots` now also accepts a certificate from the system's store, as intended. Those roots never excluded the public authorities either. Such a certificate was refused if it had expired, was for another name, or was only for clients.

## Not tried
Admission and the publisher's probes were only read, since they need an overload. So were the proxies that the environment names, and Node's client.
