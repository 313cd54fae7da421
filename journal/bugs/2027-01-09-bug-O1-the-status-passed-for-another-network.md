---
state: partly fixed
---

# O1: `troth status` passed for another network's servers

**Found by** an independent test of the operator's tools.

**How it showed.** It ended with code 0 while none of the network's validators ran, because a rehearsal's were at those addresses.

**Cause.** A server's status did not name its network.

**Fix.** It does now, and the command shows another network's server as unreachable. A mirror or a candidate at a validator's address no longer counts towards a running chain.

**Test.** `finding_peers::the_status_finds_a_validator_that_has_moved_and_counts_no_server_of_another_network`.

**A copy of the same network** has the same id and keys. Only a header that was seen after the two parted can tell them apart, so `troth status` now reads the client's home.
It warns if the running chain is shorter than that header, or proves another in its place. With `--home` it fails. It queries with a copy of the home, since a home that has met a fork refuses the original too.
A failure by default was rejected: the exit code says whether the chain runs, and monitors would raise a false alarm after every planned restart from a backup.
The test is `the_status_tells_a_copy_of_a_network_from_the_original`. The cost is one query of at most 3 s. Servers of earlier releases still name no network.
Without such a home nothing can tell, and `the_status_does_not_take_a_copy_of_the_network_for_the_original` is expected to fail.
