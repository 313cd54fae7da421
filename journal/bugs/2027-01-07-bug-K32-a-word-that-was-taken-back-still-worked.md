---
state: fixed
---

# K32: the word for a second history still worked after it was taken back

**How it showed.** An independent tester of the operator's tools restored servers from backups, and gave each `troth disk vouch --despite-lost-votes`. Then, as an operator would who has learned that whole disks are left, it ran
`troth disk recover` on them, which is documented to replace that word and to keep every confirmed write. They went on within 5 s without the whole disks. Three confirmed rows were gone, among 4 servers and among 12, and nobody lied.

**Cause.** The word does two things: it leaves a folder in `voted`, and it sets the record to "never voted" and ends every doubt. `recover` removed only the folder.
So the server took its disk for whole, and never looked at the bound. A plain vouching left the same behind, and so lifted a silence that it is documented not to lift.

**The fix.** `recover` puts the record in doubt before it removes that word, so a crash between the two leaves the doubt. A plain vouching is refused while the word holds, and names `troth disk restored`.
That command, a copy and a rename already left a doubt, or no record.

**Tests.** `host::voted::tests::taking_back_the_word_for_a_second_history_leaves_a_doubt` and `a_plain_vouching_does_not_replace_the_word_for_a_second_history` both fail without the fix.

**Cost.** A whole disk that was given the word by mistake must be vouched for after `recover`, or it does not count. No format changed.

**What no command takes back.** The word ends with the server's first vote. By then the second history has begun for that server, and its record is a true one of that history. Only its operator knows better, and says so with `troth disk restored`.

**A way not taken.** The word could leave the record alone, and only hide it. But every reader of the record would then have to know of the word.

**Review.** An independent reviewer reran four of the tester's losing cases on four real servers, and in each the restored servers waited. Where enough whole disks were then started, every server had every row.
The same held with a rename or a copy between the two commands. The word still works if it is given after `recover`, and a plain vouching after the word is refused. Twelve servers were not tried again.
`troth disk restored` ends the word but cannot bring the erased record back. A plain vouching after that is accepted, and if it is false it loses rows, as a false vouching for the same backups does without the word.
