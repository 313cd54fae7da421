# CC7: a superseded proposal is shown as open

**Found by** an independent test of the operator's tools.

**How it showed.** Two proposals changed one member's quota, and the later was enacted. The earlier was listed as open and could be signed, but never enacted.

**Cause.** `Reader::entries` looks at the schema and the epoch, but not at `troth_members`.

**Not fixed.** There was no time to try. It should read that table too.

**Test.** `a_superseded_proposal_is_not_listed_as_open`, which is expected to fail.
