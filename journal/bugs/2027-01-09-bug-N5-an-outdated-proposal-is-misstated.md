# N5: `proposal show` misstates an outdated proposal

**Found by** an independent test of governance.

**How it showed.** After another proposal had added the column `due`, a check on `fee` was shown as one on `due`.

**Cause.** `words::schema` appends the proposal's columns and labels to today's catalogue.

**Not fixed.** There was no time to try. It should use the catalogue of the proposal's height.

**Test.** `an_outdated_proposal_is_shown`, which is expected to fail.
