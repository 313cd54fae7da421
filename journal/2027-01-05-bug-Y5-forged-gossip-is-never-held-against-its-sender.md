# Y5: gossip in a stranger's name is never held against its sender (open)

**How it shows.** A faulty validator sent each peer 39 MB a second of small transactions whose key was no member's. That cost each about 13 s of CPU a minute, where the documents say 1 s.
No log named the sender. Memory stayed low, and writes still committed.

**The cause.** Such a transaction is decoded, hashed, looked up and then dropped without a word. Only a bad signature or a malformed batch gets a peer ignored.

**What was tried.** No fix was. An honest peer sends these only in a race with a new or revoked key, so a server could ignore one that sends more than some megabytes of them a minute.

**The test.** `simulation: known_issues::a_peer_that_floods_gossip_in_a_strangers_name_is_ignored` is an expected failure.
