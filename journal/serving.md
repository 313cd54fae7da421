# Serving queries: threads, lanes and refusals

Every query used to be proven on the thread that read it, so one that waited for the disk, or took many milliseconds, held up all behind it.
Now each is tried there within a ration, and moved to a lane for cold or for costly requests if it runs short.
