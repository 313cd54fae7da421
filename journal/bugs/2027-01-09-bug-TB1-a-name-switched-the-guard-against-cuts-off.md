---
state: fixed
---

# TB1: a cut `DELETE` ran if the session had a name, or the write followed `\;`

**Found by** an independent test of the proxy.

**How it showed.** Under `PGAPPNAME=nightly`, or after `UPDATE ... \;`, a file that was cut after `DELETE FROM t` emptied the table.

**Cause.** The guard went by the present `application_name`, and looked only at messages of one statement.

**Fix.** A client counts as psql if it has ever called itself so, or if its process is psql. Each message is classed once as a `-c`, a script's, or unknown. One of several statements is checked if it is a script's.

**Test.** In `troth: proxy::damaged_scripts`, `a_cut_is_noticed_under_any_name_and_after_joined_statements`.

**Cost.** A proxy with a key looks through `/proc` once for each connection that sends a simple query.

**Other options.** Checking every message of several statements would refuse `psql -c 'INSERT ...; DELETE FROM t'`. In a pipe such a message is refused only if its last write has no `WHERE`, since `\gexec` sends sound ones. That is part of G10.
