# O1: `troth status` passed for another network's servers

**Found by** an independent test of the operator's tools.

**How it showed.** It ended with code 0 while none of the network's validators ran, because a rehearsal's were at those addresses.

**Cause.** A server's status did not name its network.

**Fix.** It does now, and the command shows another network's server as unreachable. A mirror or a candidate at a validator's address no longer counts towards a running chain.

**Test.** `finding_peers::the_status_finds_a_validator_that_has_moved_and_counts_no_server_of_another_network`.

**What is left.** Servers of earlier releases name no network, and a copy of the same network has the same id.
A copy has the same keys too, so nothing in `network.json` or in a reply can tell the two apart. Only a header that was seen after they parted could, and `troth status` keeps none. Any query with a home does notice.
`the_status_tells_a_copy_of_a_network_from_the_original` is expected to fail.
