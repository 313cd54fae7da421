---
state: fixed
---

# H8: a stranger used up a server's files

**How it showed.** With a limit of 1,024 open files, silent connections to both ports made a server exit after 2.4 s, because its block log could not open a file.

**The cause.** Clients were kept from half of the files. But the port for peers took up to 1,024 handshakes out of that half.

**The fix.** One division gives the server itself a quarter of the files, from 192 to 1,024. Handshakes get a third of the rest, up to 1,024, and clients the remainder.
A server refuses to start with fewer than 256 files.

**The test.** `open_files: strangers_on_both_ports_leave_a_server_the_files_that_it_needs`. The server of the first case now outlives the flood.

**The cost.** Below 4,096 files, fewer connections fill the port for peers.

**Still open.** A block log that is never trimmed keeps 84 more files open each day (S4). Once it has outgrown the server's own share, a stranger can take the rest.

**Review.** An independent review saw the test fail without the fix, with 511 of 512 files open. It found the same fault at a mirror, which opened a connection for each write that it passed on,
so that one member's writes used up its files. Those connections now get a third of the files that strangers may hold, and one member gets half of that. A write that has waited 10 s for its turn is refused.
With a low limit on files, a mirror therefore passes on fewer writes at once. `one_members_writes_leave_a_mirror_its_files_and_room_for_other_members` fails without this.
