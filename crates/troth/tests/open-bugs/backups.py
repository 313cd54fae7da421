"""Backups, restores, clones and reading a disk."""

import re

from erasure import PAYEES
from harness import TROTH, Network, bug_if, until

GIFTS = "CREATE TABLE gifts (id INT PRIMARY KEY, amount INT NOT NULL);"
CLONE = 10  # The offset of a clone's first port.


def take_backup(net: Network, folder: str) -> int:
    return int(re.search(r"height (\d+)", net.troth("backup", "take", folder))[1])


def restart_from(net: Network, backup: str) -> None:
    """Follows docs/backups.md, and keeps the lost disk as `old-data`."""
    net.stop(0)
    net.must_call("mv", "server-0/data", "old-data")
    net.troth("backup", "restore", "--lose-later-writes", backup, "server-0")
    net.start(0)
    name = until(lambda: re.search(r"as history ([0-9a-f]+)", net.attempt("status").stdout), "the history is named")[1]
    net.write("net/network.json", net.troth("cluster", "export", "--accept-restart", name))


def op7_a_rebuild_fails_across_an_erasure(net: Network, trigger: bool) -> None:
    """`disk rebuild` gets an intact state and an older log. The control updates the row between the two."""
    net.found(PAYEES)
    net.configure(0, save_interval_ms=100)
    net.start(0)
    net.wait_for_height(net.sql("INSERT INTO payees VALUES (1, 'Ana'), (2, 'Ben')")["height"] + 2)
    net.stop(0)
    net.must_call("sh", "-c", "mkdir mixed && cp -a server-0/data/log mixed")
    net.start(0)
    change = "ERASE name FROM payees" if trigger else "UPDATE payees SET name = ''"
    net.sql(f"{change} WHERE id = 1")
    saves = net.metric("troth_save_seconds_count") or 0
    until(lambda: (net.metric("troth_save_seconds_count") or 0) >= saves + 3, "the change is saved")
    net.stop(0)
    net.must_call("sh", "-c", "cp -a server-0/data/state mixed && mv server-0/data old-data")
    rebuilt = net.attempt("disk", "rebuild", "--from", "mixed", "server-0")
    bug_if("the rows are not the state" in rebuilt.stderr, "an intact state and an intact log are called damaged")
    assert rebuilt.returncode == 0 or re.search("erase|erasure", rebuilt.stderr), rebuilt.stderr


def op9_a_restore_takes_a_history_that_was_given_up(net: Network, trigger: bool) -> None:
    """The new history has passed the height of the abandoned backup. The control's backup is of the new history."""
    net.up(GIFTS)
    net.wait_for_height(take_backup(net, "earlier") + 3)
    height = take_backup(net, "abandoned")
    restart_from(net, "earlier")
    take_backup(net, "current")
    net.wait_for_height(height + 20)
    net.stop(0)
    net.must_call("mv", "server-0/data", "newer-data")
    if trigger:
        restored = net.attempt("backup", "restore", "abandoned", "server-0")
        bug_if(restored.returncode == 0, "a backup of the abandoned history was restored with exit code 0")
    else:
        net.troth("backup", "restore", "current", "server-0")


def op12_a_backup_of_a_clone_never_ends(net: Network, trigger: bool) -> None:
    """The original has had an erasure while its time was ahead. The control's time is right."""
    net.found(PAYEES)
    net.configure(0, clock_ahead_s=86_400 if trigger else 0)
    net.start(0)
    net.sql("INSERT INTO payees VALUES (1, 'Ana')")
    net.sql("ERASE name FROM payees WHERE id = 1")
    take_backup(net, "backup")
    parties = net.write("clone.txt", "\n".join(net.parties([net.address(CLONE)], [0], prefix="clone-")))
    agreed = ["--parties", parties, "--clone-of", "backup", "--clone-network", "net/network.json"]
    net.troth("cluster", "init", "clone", *agreed)
    net.troth(
        "cluster", "join", f"server-{CLONE}", "--network", "clone/network.json", "--key", "clone-server-0.key", *agreed
    )
    net.start(CLONE)
    take = net.spawn("take", TROTH, "backup", "take", "of-clone", "--network", "clone/network.json")
    until(lambda: take.poll() is not None or len(list(net.dir.glob("of-clone/proof-*"))) > 20, "the backup has got on")
    bug_if(take.poll() is None, "a backup of one row has begun again at 20 heights")
    assert take.poll() == 0
