---
state: fixed
---

# X6: `scripts/overload` replaced the machine's `/etc/hosts` while it ran

**How it showed.** An independent test of overload saw other programs lose their host names.

**Cause.** It entered a network namespace, but no mount namespace.

**The fix.** It enters both. The checker of the promises, which also mounts files, already did.

**Tests.** `troth: overload::the_overload_script_begins_by_entering_a_mount_namespace` checks what the script asks `unshare` for, since a real run needs root.

**Cost.** None.
