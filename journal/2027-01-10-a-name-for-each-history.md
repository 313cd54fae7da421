---
area: recovery
summary: A restart ends the epoch with a block whose digest names the new history, and everything after it is signed under that name.
---

# A name for each history

A network that restarted from a backup kept its id and its keys, so nothing told its two histories apart. In one run a returning donor was told that the servers had lied, a sound backup was called damaged, and a subscriber silently missed a row (TC3, FB6). The same root gave O9, DC1 and G2.
[The earlier guards](2027-01-09-keeping-two-histories-apart.md) compare dates, and work only among validators.

## Who agrees on the name

| Option | Verdict |
|---|---|
| A counter, or a hash of the backup's header | Each operator can compute it alone. But a second restart from the same backup gets the same name, since the disks that counted the first are lost. |
| A note that operators sign and pass round as files, as for `disk rebuild --signatures` | It gives the restart a new namespace from its first vote, which would end DC1 wholly. But a restart from copies learns its height only by running, so that recipe would have to go, and every other would gain an exchange of files in the middle of a disaster. |
| A new genesis that names its parent | Every signature is bound for free. But proposals, consents, receipts and imports' records all hash the id, and the state holds the old epochs' proofs. |
| An empty block that ends the epoch | Chosen. The engine agrees on the height and on a fresh digest, the epoch's proof is the quorum's note, and the commands stay as they were. |

The restart header's `next_committee` is the name. So no layout changes, neither of a header nor of a proof, a home or `network.json`, and the first history signs the bytes that it always did.
The first idea was to put the name in `Header.network`. Execution takes the network's id from that field for transactions' ids and consents, so it had to stay.

A transaction's id stays the same in all histories, and only its signature covers the name. With ids by history, a write that had committed before the backup would be looked up under another id, proven expired, and made again.

## Who may start one

If every validator voted for a naming block, one Byzantine leader could stop all clients. If only those with their operator's word did, an intact validator would need a command that erases its vote record. So the others join once over f leaders have proposed one, which needs no new message.
A validator that has the word while f or fewer share it gives up after two rounds of leaders. One round was the first design, but six validators without the word could then lead before the six that have it. A test runs every mix of roles up to eight validators.

The word is used up by the first vote, which can be a nullification. So the call has a file of its own, or a crash in that window would let the old name go on.

## What a client does

| The client | What it does | Why |
|---|---|---|
| holds a header, and its newest committee signs a restart | stops for good | That committee could already stop it with a fork. |
| knows another end of that epoch | asks the other servers, and reports the restart only if most prove it | The signers may be retired. They must neither move it nor stop it. |
| has seen nothing | follows | It has no history to leave, and every published `network.json` would otherwise fail for all new donors. |
| has seen nothing, and is shown two ends of one epoch | stops | That is what its cross-check is for. The first draft let the restart win in one order and lose in the other, which gave retired keys a way round the cross-check. |
| is given a file that proves the restart | forgets what it has seen | Whoever supplies the file could replace the genesis too. |

A request names its history, because a client of the old one is usually ahead of the new. It would otherwise be told to wait until its timeout, and a client in a later epoch would get no proof at all.

A bare height counts as one of the first history. Refusing every bare height on a restarted network would break "query, then watch after its height", so a height that the same client has passed in this run is taken as its own.

## What it costs

The browser's first file grows by about 2.1 KB in Brotli. About 0.5 KB of that could be deferred, but it is what notices two ends of an epoch, which must work while the page's host is out of reach.
Nine of twelve validators were restored from a backup beside three without data, while an old client kept writing. All were ready after 24 s, and none of its writes committed. That was one run on a crowded machine.

A validator with a damaged log and later blocks used to stop at the fork. Now that a restart ends its epoch, it could first hear of that, follow as a mirror, and set the log aside. It now compares its record of the newest executed block with the proofs before it does so.

## What is left

- The naming block is voted on under the old name. A Byzantine validator can hold it up with a finalization of the old history, which is what remains of DC1. So the guards by date all stay, and rules 3 need them anyway.
- A restart from an epoch's last header, or from the genesis, needs one empty block before the naming block. A notarized block that the old history had orphaned can come before it too. Those headers have the old name, so a client that is shown one in that moment reports a fork.
- A copy that runs on a plain vouching has declared nothing, and keeps the name (G2, O1). `troth cluster clone` removes the reason to make one.
- `backup restore --lose-later-writes` still waits only 30 s for absent validators. Its operators have chosen the height, and the absent ones may have left long ago.

## An independent review

A reviewer who wrote none of this found five faults by reading. Each is fixed, and has a test. The first test of the proxy found a sixth: a client that had stopped still signed writes, and called their outcomes unknown.

| Fault | Fix |
|---|---|
| One liar could begin a new history. Calls were counted by the leader that a block's head names, and nothing compared that with the sender. A liar may send blocks for all its turns within 16 views, each in another's name. | The relay delivers no block in another leader's name. |
| Retired keys could take over `cluster export --accept-restart`. The name was a hash of the header's `block`, which any signer can copy, so they could prove the true name for a chain of their own, in place of a file that knew of their retirement. | Half of the name covers the new epoch's configuration. The other half still marks the header. The export also gives up known epochs only where a restart explains that. |
| Retired keys could get round the cross-check of a client that had slept. It noted an honest server's restart by holding that header, and its next step replaced that with the home's. | The home does not replace a rival end of an epoch. |
| A validator that had the word and started late, or crashed just after the naming block, called for one more restart. With f liars that began a third history. | The call's file holds the time of the word, and a restart that is dated between that and the present answers it. |
| Anyone could make evidence of a fork from a header of each history and a lineage. | `Fork::decode` refuses headers of two histories. |

A client that has seen nothing follows untold, and that stays. A restart keeps the committee, so its signers could already show such a client any state. Stopping it would protect it from nobody, and break every published file.
The price is that whoever holds a true end of an epoch that was given up can stop a new client with an old file, by a rival in its cross-check. That client is told of the restart, and the new file ends the matter.

One validator with the word and f liars are f + 1 callers, so they can begin a history or hold up the chain. A false word already made a validator faulty (G3).
A stored height without its history passes unchecked if the same client has passed that height since it connected. The former test of FB6 used a height of another network, which no rule can tell from a number of this one. The restart that it stood for is now tested with a bare height.
