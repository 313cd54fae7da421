---
state: fixed
---

# CC4: a restart from copies passed over an intact founder that had moved

**Found by** an independent test of the guides.

**How it showed.** The others went on with 1 of 6 confirmed rows, since an epoch had ended and they asked for its proof at the old address.

**Cause and fix.** As in [O16](2027-01-09-bug-O16-a-restart-passed-over-an-intact-newcomer.md): the intact validator now calls the others.
The copies may also be from before TLS was turned on. So gossip, which is public and signed, falls back to plain HTTP where TLS fails.

**Tests.** That of O16, and `roster::tests::gossip_reaches_a_folder_from_before_tls`.

**If neither side knows a working URL of the other,** the second history began without the intact validator. The copies now wait for it, and say so, as O16 describes.
