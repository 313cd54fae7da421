---
state: open
---

# MA12 to MA15, MA17: faults of the systemd units, Node and hints

**Found by** an independent review of the code against what it relies on. They were only read, and have no test.

| Id | The fault | A fix to try |
|---|---|---|
| MA12 | The publisher's unit runs as the validator's user, so it can read that key and change the copy of its vote record. | Give it a user of its own. |
| MA13 | The witness's unit uses `%d`, which needs systemd 251. Ubuntu 22.04 has 249. | Write `${CREDENTIALS_DIRECTORY}/key`. |
| MA14 | Node's `proxyEnv` does not read `all_proxy`. The native client matches neither `host:port` nor `*.domain` in `no_proxy`. | Pass it on as `https_proxy`. |
| MA15 | `Credentials.addedTo` covers only `/v1/`, so `/livez` gets a 401, which passes for a live server. | Send the password there too. |
| MA17 | A publisher's URL without a port gets no datagram, and a silent IPv6 address hides the IPv4 one. | Take the scheme's port, and give each address a time limit. |
