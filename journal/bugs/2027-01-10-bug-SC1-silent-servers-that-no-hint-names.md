---
state: open
---
# SC1: Silent servers that no hint names cost seconds

This is the price of [patient clients](../2027-01-10-one-schedule-and-one-budget.md). In a network with publishers, a query that draws one, two or three silent servers in a row makes its next call after 0.9, 2.4 or 4.8 s. All three took under a second before. A write reaches its second server after 2 s, where it took 0.7 s.

It holds for the two seconds or so before a hint names them, for a browser until its page has a newer hint, and for good if the servers answer the publishers and nobody else.

Three tests in `crates/client/src/tests/hints.rs` hold the old limits, and are expected to fail with this id. Haste that stops on a hint's evidence of load passed them, and collapsed under the peak.
