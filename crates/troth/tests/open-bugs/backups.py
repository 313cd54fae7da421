"""Backups, restores, clones and reading a disk."""

import json
import re

from erasure import PAYEES
from harness import PATIENT, TROTH, Network, bug_if, until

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


def op8_disk_read_shows_another_tables_past(net: Network, trigger: bool) -> None:
    """The table's name has passed to another, so `troth sql` refuses the query. The control renames nothing."""
    net.up(GIFTS)
    height = net.sql("INSERT INTO gifts VALUES (1, 1000), (2, 500)")["height"]
    if trigger:
        net.enact(f"ALTER TABLE gifts RENAME TO gifts_2026; {GIFTS}")
    take_backup(net, "backup")
    query = f"SELECT count(*) FROM gifts FOR SYSTEM_TIME AS OF HEIGHT {height}"
    read = net.attempt("disk", "read", "backup", "--format", "json", "-c", query)
    assert trigger or read.returncode == 0, read.stderr
    bug_if(
        read.returncode == 0 and json.loads(read.stdout)["rows"] == [[0]], "a count of 0 is called proven, but it was 2"
    )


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


def op11_reading_lost_writes_back_doubles_rows(net: Network, trigger: bool) -> None:
    """This follows the recipe of docs/backups.md, for generated ids. The control's writers choose their ids."""
    net.up(GIFTS.replace("id INT", "id BIGSERIAL") if trigger else GIFTS)
    net.sql(f"INSERT INTO gifts VALUES ({'DEFAULT' if trigger else 1}, 100)")
    take_backup(net, "backup")
    net.wait_for_height(net.sql(f"INSERT INTO gifts VALUES ({'DEFAULT' if trigger else 2}, 200)")["height"] + 2)
    restart_from(net, "backup")
    net.write("gifts.csv", net.troth("disk", "read", "old-data", "--format", "csv", "-c", "SELECT * FROM gifts") + "\n")
    command = ["import", "gifts", "gifts.csv", "--key", "member-0.key", *PATIENT]
    if "--skip-column" in net.attempt(*command).stderr:
        net.attempt(*command, "--skip-column", "id")
    amounts = net.rows("SELECT amount FROM gifts ORDER BY 1", "--strict")
    bug_if(amounts == [[100], [100], [200]], "the row that the backup had is stored twice")
    assert amounts == [[100], [200]], amounts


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
