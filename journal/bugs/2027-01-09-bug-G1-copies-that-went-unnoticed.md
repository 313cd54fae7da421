---
state: partly fixed
---

# G1: copies that went unnoticed

**Found by** a reading of the manual, which listed them. Each could vote twice.

| Case | Now | Test |
|---|---|---|
| A copy without a record, before the first view has ended | Fixed. Only one start can use [the word for a first start](2027-01-09-bug-K33-a-second-chain-begins-from-the-genesis.md). | `the_word_for_a_first_start_serves_one_start` |
| A copy from before the first start, among peers that admit no view | Fixed in the same way. | `validators_that_are_deployed_again` |
| `troth bench --genesis` over a folder that has voted | Fixed. It erased the record, and now refuses. | `the_genesis_is_not_built_again` |
| An old folder or an image of a disk that no note and no peer warns | Suspect after a reboot, or after the copy has run on the same machine. It is left if its machine has kept its memory while the copy ran on another, since it then sees just what a crash leaves. | `rollbacks`, where `folders_that_were_left_behind` is expected to fail |
| Two copies that start at once | Left. Each sees just what it would see alone until a peer has heard both. | None |

**Beside a witness.** [The witnesses' veto](../2027-01-10-witnesses-veto-a-rollback.md) stops folders that were left behind if the witness reaches one before a quorum runs, as `a_witness_vetoes_folders_that_were_left_behind` shows. They are not suspect and do not listen, so a quorum that starts within a second can still outrun it. It does nothing for two copies that start at once.
