---
state: fixed
---

# MA3: a replica's password was on a command line

**Found by** an independent review of the code.

**How it showed.** Any user could read the password of `TROTH_REPLICA` with `ps`, for as long as the replica ran.

**Cause.** The whole URL went to psql as `--dbname`. psql also repeats an address that it cannot read.

**Fix.** The password is taken out of a URL, its query or a list of settings, and handed over in `PGPASSWORD`. An address that cannot be read is refused with none of its text. If the password came in `--to`, the process starts again without it, so it is visible only for that moment. An `sslpassword` has no such variable, and belongs in a service file.

**Tests.** `a_password_reaches_postgres_but_no_command_line` in `crates/troth/tests/troth/proxy/replica.rs`, and those of `replicate/password.rs`.

**Cost.** A URL with a port or a password must write an `@` in its database's name as `%40`. A password in a service file now comes before one in the URL.
