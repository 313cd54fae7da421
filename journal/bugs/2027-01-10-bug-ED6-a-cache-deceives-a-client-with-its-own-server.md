---
state: partly fixed
---
# ED6: A cache deceived a client that had one server of its own

An independent test of retired keys found it. An SDK that was given one honest server took a forged row from the file's cache, and never called that server.

**The cause.** A client with one server makes no cross-check, since a reply would tell it as much. But a cache is a second address.

**The fix.** A client cross-checks once it has called a cache, however many servers it has. The test is `a_client_with_one_server_cross_checks_once_it_asks_a_cache`.

**What is left.** With `cached`, an SDK that has its own servers still asks the file's caches. Only the command takes those servers for caches.
