---
state: fixed
---

# M4: an HTTP cache hid a halt from `troth status` and `/readyz`

**How it showed.** An independent review put Varnish, as it comes, before four validators. 30 s after all were killed, `troth status` exited with 0 and every `/readyz` passed.

**Cause.** Those responses had no `Cache-Control`, so RFC 9111 let the cache choose a lifetime.

**The fix.** The encoder of heads adds `no-store` to every response that says nothing else, so a new route cannot forget it. The port for monitoring does the same.

**Test.** `troth: monitoring::no_cache_may_keep_what_a_server_says_of_itself`.

**Cost.** 25 bytes in each response.
