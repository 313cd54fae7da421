# DM3: a late validator with the first history's proofs cannot end the wait after reboots

**Found by** an independent test that followed the guides under the restart rule.

**How it shows.** The three validators of a second history reboot, and await the fourth. That one has no `data`, but its `servers.json` proves an epoch of the first history. It never fetches a state.

**Cause.** By reading, O9's fix needs a header under 30 s old, and the chain stands still.

**State.** It is open, no fix was tried, and it has no test. The chain resumes if that file is deleted, as the guide says, or if the three are vouched for.
