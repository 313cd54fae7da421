---
area: runs
summary: The main job on separate machines with real visitors, history and views, and where each server's time goes
---
# Where the time goes

## The question

Real visitors, publishers, views and packed images have each been measured on one machine only. Do twelve servers of 4 cores still carry the peak over a ledger with
its history, also beside three faulty ones? Where does their time go, and what gives way first above the peak?

One machine of 32 cores cannot answer that, since the validators alone have 48 and the load needs about 160.
