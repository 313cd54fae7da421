---
state: fixed
---

# Y6: two steps of docs/tls.md kept a server from mending itself

**How it showed.** An independent tester of the operator's tools followed that page, and later damaged a running server's state.

- A renewal had brought an RSA key, so the server had kept its old certificate. It then exited instead of mending itself.
- Its peers had switched to TLS after its own last start. It called them at their old URLs for ever, although its `network.json` had the new ones.

**The cause.** A server mends itself by starting over within its process. That loaded the certificate afresh, but kept the old `network.json`. Both were the wrong way round.

**The fix.** Validators and mirrors keep their certificate when they start over. A validator reads its `network.json` again, and takes it if it is sound and of the same network.

**The test.** `troth: tls::a_server_mends_itself_after_a_bad_renewal` has both faults at once. The fix cost nothing.

**Review.** An independent tester found that the fix had brought a fault. If a URL in `network.json` had been mistyped since the start, the server took that file, and exited instead of mending itself.
It now keeps the file that it had, unless it can use the new one's URLs and roots. `tls::a_server_mends_itself_although_a_url` fails without that, and the first test fails without the first fix.

**A second review.** Another tester damaged a real server's state after each of eight edits to its `network.json`: no servers, too few, too many, their order reversed, a URL without a scheme, a wrong port, bad roots, and a torn file. It mended itself each time.
