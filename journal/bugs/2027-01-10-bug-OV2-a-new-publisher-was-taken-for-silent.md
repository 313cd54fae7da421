---
state: fixed
---
# OV2: A publisher that lacked its first lease was taken for silent

**Found by** the whole suite, in `bench.rs`, which counted 122 connections for 89 visits.

**How it showed.** For a second after a publisher's start, replies had no attestation, so visitors cross-checked.

**The cause.** The publisher's first check asked every server for an attestation, which the publisher itself then refused for lack of a lease. Each server took that refusal for silence, and did not ask it again for a second.

**The fix.** A prompt 503 no longer counts as silence, since it holds up no reply.

**The test.** The same test of `bench.rs`, in which six runs each had 89 connections. It meets the case only by timing, and no test forces it.

**The cost.** Servers keep asking a publisher that has lost its lease, once for each batch.
