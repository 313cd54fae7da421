# DF2: writes by `\gset` and `\gexec` were refused

**Found by** an independent test of the proxy's fixes.

**How it showed.** `INSERT ... RETURNING id \gset` failed with "ends in a write without `;`".

**Cause.** psql sends the bytes of a cut statement. They were refused after any statement with a `;`, and G10's fix extended that to all of a script.

**The fix, in part.** G10's fix is undone. The hint and the guide name `\; \gset`, since a plain `;` there sends the write twice.

**Test.** `troth: proxy::damaged_scripts::writes_by_gset_and_gexec_run`.

**Cost.** G10 is open on Linux again.

**What is left.** The older refusal stays, because without it any cut `WHERE` would run. `a_write_by_gset_runs_after_another_statement` is expected to fail. Reading the file that psql has open could tell the two apart, though not for a pipe. That was not tried.
