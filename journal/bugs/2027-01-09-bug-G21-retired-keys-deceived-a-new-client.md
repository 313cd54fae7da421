---
state: partly fixed
---

# G21: retired keys deceived a new client, although a listed validator was honest

**Found by** an independent test of rolled-back disks, on real processes. It was a known limit.

**How it showed.** Copies of three retired validators ran at their old addresses. Up to 10 of 10 new clients accepted a strict read that lacked a confirmed row.

**Cause.** A client asked all its addresses for proofs only if it was told a time a day behind its clock. A quorum of retired keys can sign the right time.

**Fix.** A client without a header, or whose header is over a day old, surveys all its addresses beside its first request, and judges no reply until all have answered or 2 s have passed (`light_client/survey.rs`).
No header is stored before that, so the stored header is the record of the survey, and the home's format is unchanged. Requests that overlap share one survey.
An independent review found that this survey at first counted as the one of 5 s after an old time reading, and that one whose packets were all dropped counted too. Neither does now.

**Cheaper forms that were weighed.** Stopping at a quorum's answers fails, since the forgers may hold a quorum of the addresses. Counting a new client's sleep from its file's last boundary, as the first survey did, fails in the very case that was shown.
Surveying without waiting finds the forgery after the answer was shown. What was kept: the survey adds no round trip, a refused connection costs no wait, and a client with one address makes none.

**Tests.** `one_honest_address_saves_a_new_client_from_a_whole_retired_committee_and_it_pays_once` and `one_honest_address_saves_a_client_that_has_slept_for_over_a_day`, in `testkit/tests/following.rs`.
They replace `a_long_sleep_costs_no_survey`, which pinned the bug. The scripted servers of other tests now answer a survey at once.

**Cost.** A first visit, and the first after a day, makes one more small call to each address, which is 13 in place of about 1.1 among twelve. It waits 2 s while any is silent.
The promise check's `failover` therefore expects its 600 ms to fail beside silent servers, and holds them to 2.6 s. The benchmark's visitors share one survey, so its figures leave this load out.

**What is left.** A client is still deceived if no honest address answers within 2 s, or if the whole change took place since its last use, less than a day ago.
