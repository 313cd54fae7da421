# G27: an overload outlasts a shortage of processor time

**Found by** an independent test of overload, after one benchmark had collapsed.

**How it showed.** Twelve validators lost half of their processor time for 20 s. The median wait was still over 8 s when it had been back for 30 to 45 s.

**Cause.** Refused and late queries call further servers, with 3,750 new connections a second against 232. The load's own queue may play a part.

**Not fixed.** There was no time to try.

**Test.** None yet.
