---
state: fixed
---

# CC6: a renewal that no client accepts replaces a good certificate

**Found by** an independent test of the operator's tools.

**How it showed.** Half a chain, another host's certificate and a new self-signed one were each loaded without a warning. No client could then connect.

**Cause.** `CurrentCertificate::reload` checks only the key and the first certificate's dates.

**Fix.** A renewal is checked with the clients' own verifier and roots (`tls/clients.rs`). If the present chain passes for the server's URL, the new one must too.
A mirror does not know its URL, so some name must pass with both. If the present chain passes for no name, clients trust an authority that the server does not know, and the renewal is taken as before.

**Tests.** `tls::a_certificate_for_another_host_does_not_replace_a_good_one`. The older test of a renewal installed an unknown self-signed certificate, which is this bug. It now checks that this is refused, then adds the root, and checks all that it did before. Two tests of clients used the bug to set up a bad server, and now restart it or add the root.

**Cost.** A change of authority needs the new root in the folder's `network.json`, or a restart.

**What is left.** A start has no good certificate to keep, and loads what it finds.
