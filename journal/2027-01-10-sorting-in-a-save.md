---
area: storage
summary: A save selects the segments that it will queue before it sorts them, and a start reads its journal while it replays it
---
# Saves and starts at size

**The cleaner and eviction** each refill a queue from a pass over every resident segment, up to 7M at 500M rows, and sorted all of them to take an eighth.
They now select that part and sort only it, in the same order as before. For the first sixteenth of 100,000 that takes under a third of the comparisons, which a test counts.

The pass itself remains, within one save. Spreading it over saves would mean ranking by a sample, which changes what is evicted, so it needs a run under a memory cap to judge. No such run was made.

**A start** read one frame, replayed it on all cores, and only then read the next. It then read every page of the interiors before it hashed any branch. Both pairs now overlap.
A profile of a start with 8M rows and 226 MiB in memory had no function above 4%. With 4M rows and 113 MiB, three starts on 8 cores took 0.2 to 0.3 s, against 0.4 to 0.5 s before. That file was also packed, so it is not this gain alone.
The time is still in proportion to what the last save had in memory, and to the pages on the disk.
