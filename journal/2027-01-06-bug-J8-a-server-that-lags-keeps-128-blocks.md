# J8: a validator that lags keeps 128 blocks that its reserve does not count

**This bug is open.**

**How it showed.** An independent review of J5 read the consensus library, and then counted the live blocks in a simulation in which one executor stood still.
The count grew until that server was about 192 blocks behind, and then stayed level. It held the 64 blocks that the log had delivered, which were small, and 128 more.

**Cause.** The library keeps each new final block in memory until it can deliver it. Its only limit is twice the number of blocks that may be unacknowledged, whatever their size.
Full blocks of the default size take 268 MB, and the largest take twice that, beside 192 bytes for each transaction (*computed*). The 32 old blocks that a replay asks for at once are not counted either (*read*).

**What it can do.** A validator near the least memory can be killed if it lags while blocks are full, and most of its other shares and its reserve are in use too. It loses no data, and starts again without those blocks.
No run has shown a kill. Servers of the least size held about 300 MB under the attacks of J5.

**Fixes that were weighed, and not tried.**

- To reserve the true worst case would about double the least memory again.
- The log could deliver only a few blocks ahead, if each were acknowledged as soon as it is executed. Since K1 an acknowledgement need not wait for a save.
  But each acknowledgement costs the log a sync, and the mempool would learn later which transactions are final.
- A limit in bytes belongs in the library, which already reads any block that it has not kept from the disk. That is the best fix.

**Test.** `host::memory: the_worst_case_fits_in_the_least_server_while_it_lags` is expected to fail. It adds up limits, and runs no server.
