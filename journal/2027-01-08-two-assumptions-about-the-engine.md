# Two assumptions about the engine that did not hold

An independent review read the engine's source for what Troth assumes of it, and found two faults.

**Damage to a `Metadata` file gives no error.** The library writes two copies in turn, and takes damage to the newer for a torn write. A validator could thus forget a takeover that it had confirmed, or an abstention.
Treating a bad copy as damage would have turned ordinary power cuts into state syncs. So each such value is written to both copies before it counts, at the cost of up to three more syncs at a start.
The peers' votes are still written once, since they are saved late in any case and no safety argument rests on them. If both copies are damaged, the file reads as empty, and that validator counts among those that have lost their data.

**Not every panic in the block log's task is damage.** That task also runs Troth's reporter, so one bug could have made every validator set its log aside. A panic in the reporter now stops the validator and leaves the log alone.
The engine's own assertions still count as damage, because only their text tells them from a bad checksum. The missing hook is an error type that the log's task returns in place of panicking.
