---
state: limit
---

# H4: the founder of a trial network holds every key

**Found by** a review of the documented limits.

**How it shows.** After `cluster up` or `cluster init --server`, one folder has the secret keys of all validators and members.

**No safe default exists.** A program that makes a key has seen it, and nothing proves that it was deleted. So the keys must come from the parties, which is what `--parties` does.
`cluster init` has no default: it demands one of the two options, and says after `--server` that the network is for a trial. Removing that option would only make a founder write the same keys into a list of parties.
Parties that inherit such a network can replace every key by proposals, but a client with the first `network.json` [still begins from the founder's keys](2027-01-09-bug-G21-retired-keys-deceived-a-new-client.md).

**Test.** `the_founder_of_a_trial_network_holds_no_validators_key`, which is expected to fail.
