---
area: overload
summary: A socket is looked at a moment after each reply and charged for what it holds; limits are read from every group above
---

# Socket buffers, and the limits of cgroup v2

A review found that a client which did not read a reply of 53 KB held 67.7 KB in the kernel, while its connection was budgeted at 9.6 KB. cgroup v2 charges that to the server, so 31,000 connections could hold 2.1 GB that no limit counted.
The server also ignored `memory.high`, and a slice's limit if its unit had no memory controller.

## Charging the buffers

| Option | Why not, or why |
|---|---|
| Budget 68 KB for every connection | The table would hold a seventh of the visitors |
| Charge each reply's length until the next request | Visitors think for seconds, so an idle connection would cost about twice as much |
| Charge the length until a look finds the socket empty | At twice the peak with three dead that adds 23 MB (*computed*), and the table has about 13 to spare |
| Ask the kernel right after each write | The reply is always still unacknowledged then |
| **Ask with `SO_MEMINFO` 0.1 to 0.2 s later, and charge what it finds** | A usual client is never charged. What is uncounted is what the server sends in 0.2 s |

Looks fall on a grid of 100 ms, so a thread wakes once for all that are due. A look is one system call and one timer for each reply. Its CPU was not measured by itself.
The same look counts bytes that a client sends while its request waits. A charge does not renew the lease, or a client could keep its place by trickling.

A closed socket keeps its buffers too, so a connection stays in the table until its last reply has gone, and one that is evicted with unread bytes is reset.
The first version reset only sockets that a look had already charged. Its test then found 13 full sockets beside 11 connections, since two had been evicted before their first look.

## Reading the limits

`sysinfo` reads neither `memory.high` nor a group without the controller, so the server reads the files itself, and `procfs-core` parses the mounts.
The watchdog treats `memory.high` like `memory.max`. A validator that stalls at every allocation is worse for its peers than one that stops and says why.

## What was tested

Debian's Linux 6.1 ran under QEMU with only cgroup v2 mounted. A server refused to start under a `memory.high` of 600 MB, under a slice's limit with no controller in its unit, and under `scripts/capped`, and ran with no limit.
The scripts' groups got their memory, quota and weight there, and were removed. Containers' mounts and the reading of `sock` were tested only with mock files.
The charge for buffers was tested on real sockets under v1. No flood, and neither `scripts/overload` nor the reference run, has run under v2.
