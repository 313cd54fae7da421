# H2: one member can fill every disk (open)

**How it shows.** With any member's or staff key, 0.4 MB a second of SQL made each of four servers grow by 139 MB a second. With small rows, a server of 512 MB stopped after 335 s.
All servers stop, and stop again at a restart, until they have larger machines. A `DELETE` only moves rows to the history, and the member cannot be removed (H6).

**The cause.** Storage is priced only as work, which is given anew in every block.

**What was tried.** A prototype counted each member's bytes in a system table, against a quota that was fixed at the founding and grew with each block. With 200 MB the attack ended at 499 MB, and others' writes committed.
It is not in the code. Its one figure was too small for Openhand's largest charity and too large for a small disk, it could never be raised, and the client called a refused write `unknown`.

**The test.** `hostile_members: a_member_cannot_store_more_than_the_servers_have_room_for` is an expected failure. Once a founding can state a quota, the test's founding must state one.
