---
state: fixed
---
# ED9: On a network whose time ran ahead, no sleeping client cross-checked

Two independent tests found it, one of retired keys and one of halts (CH6). With `clock_ahead_s` set to a year, 8 of 12 devices that had slept for 30 days accepted a forged row beside a prompt honest address.

**The cause.** A client took its newest header's date for the time of its last use, and a date in the future counted as now.

**The fix.** A home, now in version 4, records when the device accepted that header by its own clock. A record that is over a day away in either direction counts as sleep. An older home has no record, and goes by its header's date until it has one. It first counted as asleep, which an independent review showed to fail every request with a short timeout beside a paused server.

**The test.** `a_device_has_slept_by_its_own_clock`.

**A way that we rejected.** Counting a header from the future as sleep needs no new format. But every run on such a network would then cross-check, and a device that had slept for just as long as the network is ahead would not.

**What is left.** The longer cross-check, for a time reading that is over a day behind the device's clock, still compares the two clocks. On such a network a new client therefore gives addresses 2 s, and never 5 s.
