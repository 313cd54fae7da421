---
state: partly fixed
---

# K33: a second chain began from the genesis

**Found by** an independent test of old disks.

**How it showed.** All four validators were deployed again without their volumes, from the folders that `cluster join` had written, or by running it again. Within seconds a strict read proved the table empty.

**Cause.** A validator without a record took itself for new if every peer answered and no view had ended.

**Fix.** That rule is gone. A founding leaves [a word in the machine's memory](../2027-01-09-the-copy-in-memory.md), and the first start uses it up. The word is for a network and a key, so the folder may still be moved on that machine.

A second `cluster join` would leave the word again. But a key is older than the founding that lists it, so `join` leaves the word only for a key file that was born and last modified before the founding, and then touches that file. A key from a vault fails the first test, and one that has joined fails the second.
That also matters for one validator alone, whose operator replaces a lost folder with `join`: with the word it would be trusted.

**Tests.** `first_starts`.

**Cost.** A folder that is taken to another machine, or whose machine reboots before the first start, needs `troth disk vouch`. So does one whose key file was copied after the founding or cannot be touched, or whose founder's clock was behind by more than the key's age.

**What is left.** An image of a whole disk from before the founding holds a key file that passes. If a quorum joins again from such images, each sees exactly what it saw the first time, so only a command in every founding could help. `keys_in_images_from_before_the_founding` is expected to fail.

**Wrong guess.** A marker from `troth key new` looked simpler than the file's times. But keys of earlier releases have none, and nor has a key that was copied to its machine before the founding.

**Beside a witness.** [The witnesses' veto](../2027-01-10-witnesses-veto-a-rollback.md) stops the second chain if the witness reaches one validator before a quorum runs, as `a_witness_vetoes_a_second_first_start` shows. A first start is not suspect and does not listen, so a quorum that starts within a second can still outrun the witness.
