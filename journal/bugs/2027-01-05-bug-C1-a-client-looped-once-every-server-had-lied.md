---
state: fixed
---

# C1: a client looped for ever once every server had lied

**How it showed.** Behind a captive portal, the open connection went on working and every new one got the portal's page.
`troth sql --timeout 5` then allocated 3 GB in under 2 s of CPU, and aborted.

**The cause.** The request for a second opinion caught every server lying. That was forgiven, because the leading attempt had moved on meanwhile.
No server was left, but the answer ended only if one had been given up for its cost. So the client made requests that could call nobody, without once waiting.

**The fix.** The answer ends as refused when no server is left and no request is under way. And each request that overlaps another must take
a server of its own, which bounds that loop by the number of servers whatever the rule for turns says.

**The test.** `spoilers: an_answer_ends_once_every_server_has_been_caught_lying`. The random test `whatever_servers_do` met the loop too.

**The cost.** None.

**Review.** An independent review read the fix, and ran the real binary against a real cluster behind twelve addresses that served a portal's page. It was refused in five tries of five,
with under 0.2 s of CPU. The review found nothing, and did not run the test without the fix.
A second review took both checks out, and the test failed with an endless loop.
