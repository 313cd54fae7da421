# CC6: a renewal that no client accepts replaces a good certificate

**Found by** an independent test of the operator's tools.

**How it showed.** Half a chain, another host's certificate and a new self-signed one were each loaded without a warning. No client could then connect.

**Cause.** `CurrentCertificate::reload` checks only the key and the first certificate's dates.

**Not fixed.** There was no time to try. If the present chain verifies for the server's URL, the new one should have to. The guide then needs a way to renew a self-signed one.

**Test.** `a_certificate_for_another_host_does_not_replace_a_good_one`, which is expected to fail.
