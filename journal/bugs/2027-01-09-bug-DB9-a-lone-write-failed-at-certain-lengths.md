# DB9: a lone write failed if its messages ended near 8 KiB

**Found by** an independent test of the proxy with pg8000.

**How it showed.** An `INSERT` that returned a generated UUID was refused as part of a transaction, if its text had 8,151 to 8,155 bytes.

**Cause.** The proxy looked for the Sync after a Flush only in its own buffer.

**The fix.** It also looks at what waits in the socket.

**Test.** `troth: proxy::by_hand::a_lone_write_is_one_wherever_the_proxys_buffer_ends`.

**Cost.** Three system calls for an Execute that is followed by a Flush or a Close.
