---
area: testing
summary: A load that verifies a tenth of the proofs but keeps the real client, and the collapse on one machine
---

# A lean load, and the collapse on one machine

## The problem
The load spent 600 to 1,350 µs of CPU on a request, which is more than the server that answered it. So the peak needed 20 load machines, and the collapse with three dead servers could be seen only on separate machines.
The aim was a load at a quarter of that cost, and a reproduction on one machine.

## What a lean load leaves out
An independent review built a load with its own HTTP, no retries, no hedges and no check of the TLS certificate, which verified a tenth of the proofs. It took 124 to 150 µs a query (*second-hand*).
But the clients' retries are what keeps the servers overloaded, so such a load would hide the collapse.

`--lean` therefore keeps the real client and its real transport, and leaves out only the proofs and the rows. The client has no switch for that, and only the verifier can make a `Verified`.
The load brings its own `Question`, whose check hands back results that the verifier really proved under the same header, for an earlier query. They never leave the load.
A way to make an empty `Verified` would have been simpler, and was rejected because it would have shipped.

## What it costs
**The aim was missed: a lean load takes two thirds of the CPU, not a quarter.** These runs had four servers of ca92e14, 1M rows, TLS, visitors, and 3,000 queries and 300 rows a second for 14 s.
They ran in turn on a crowded machine, with an optimised build without LTO. An earlier series at 4,500 a second was discarded, because the load fell seconds behind in half of its runs.

| Load | µs of CPU for a request |
|---|---|
| Usual | 682; 727; 673 |
| Lean | 456; 449; 450 |

The unread proofs and the threads' sleep of 1 ms were not measured apart. What is left has a flat profile. The kernel takes 13%, the signatures of TLS certificates 11%, the allocator 9%, SQL 8%, the runtime 6% and HTTP 5%.
A transport of the load's own, with no check of TLS certificates, and queries planned without SQL would remove about 40% of it (*computed*), which is still not a quarter.
It was not built, since it would have to follow every change to how the real client connects and fails over.

## The collapse on one machine
`scripts/overload` gives each of twelve servers a quota of CPU. These runs are of ca92e14, with 0.32 of a core each, on 8 cores of a crowded machine. Each is one run.

| Peak, queries a second | Healthy p99 in ms: open; new | Answers a second with three dead | 10 to 30 s after they returned |
|--:|---|--:|--:|
| 2,400 | 83; 92 | all | all |
| 3,300 | 126; 142 | all | all |
| **3,800** | 201; 457 | 3,486 | **1,217, and falling** |
| **3,800,** again | 283; 700 | 3,553 | **2,048** |
| 4,300 | 2,589; 11,665 | 1,224 | 1,238 |

At 3,800 the collapse has the marks of that on separate machines: new connections rise from 800 to 5,000 a second, the servers use their whole quota, and the load runs out of sockets.
Even at 2,400, new connections had a p99 of 7 s just after the three servers were started again.

With 0.25 of a core and a peak of 2,400, ca92e14 passed `surge`. After `double` it stayed collapsed, and 15,507 requests failed from 10 to 30 s after the load fell.

**Neither calibrated run of the final script collapsed.** With 0.25 of a core, the ramp found a capacity of 3,050 once and 1,499 another time, as other work on the machine changed. The kills at 85% and 90% of those passed.
So the default share is an estimate, and only a fixed `--rate` has reproduced the collapse.

What went wrong on the way:
- **Two collapses were the load's own.** In the first, one thread had to make 2,300 requests a second. It fell behind, its late answers brought more visitors, and their handshakes kept it behind. There is now a thread for every 800.
  In the second, other work took the load's cores. `nice` did nothing, since Linux first divides the processor among sessions. The load now has a control group of its own. Both times the servers were below their quota.
- Servers whose peers are on loopback divide their memory by twelve, so the script gives them other addresses.
- A server at its quota is not yet at its capacity. It reached the quota at 2,400 and still carried 3,300 with three dead, since it works in larger batches as it falls behind. So the script finds the capacity with a ramp, and not from the CPU.
- The link has no delay, because the kernel that this was built on lacks netem.
