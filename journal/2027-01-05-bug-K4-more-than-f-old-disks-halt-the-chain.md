# K4: more than f old or empty disks halt the chain (open)

**How it shows.** Four of 12 servers come back with old or empty disks. No write commits again, although eight disks hold every confirmed one. If those eight restart too, nobody answers a query.

**The cause.** A server that may have forgotten votes sits out the rounds in which it may have cast them, and the chain cannot pass those rounds without it.
Certificates are on no disk, so peers that have restarted also serve no snapshot while the chain stands still.

**What was tried.** In a prototype, a silent server voted to give a round up once 2f + 1 others had, since such a round can never become final. Twelve simulated servers then came back from 4 or 5 old disks,
and an independent review found the rule safe. But the engine bans such a server for 60 s if it holds the forgotten vote, the rule does nothing for 4 servers, and empty disks still had to be filled by hand.
A second prototype, which took snapshots from a chain that stood still, forked the chain and erased a confirmed write. Neither is in the code.

**The tests.** `simulation: known_issues::twelve_servers_go_on_after_four_are_restored_from_old_copies` and `twelve_servers_go_on_after_four_disks_are_emptied` are expected failures.
