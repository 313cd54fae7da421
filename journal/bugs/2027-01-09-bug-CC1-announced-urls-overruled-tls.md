---
state: fixed
---

# CC1: turning TLS on cut off validators that had announced a URL

**Found by** an independent test of the guides.

**How it showed.** After TLS was turned on, a state sync never ended, and `troth cluster export` wrote dead `http://` URLs.

**Cause.** The announced URL overruled `network.json`, and `[advertise]` went on announcing it.

**Fix.** A server with `[tls]` advertises `https://`. Until it has, a listed URL that differs from the announced one only by being `https://` wins.

**Test.** `roster::tests::a_url_from_before_tls_does_not_replace_the_same_address_with_it`.

**Cost.** A server that speaks TLS can no longer advertise a plain proxy in front of it.
