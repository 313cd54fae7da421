"""Values that outlive their erasure."""

import re
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import TROTH, Network, bug_if, until

PAYEES = "CREATE TABLE payees (id INT PRIMARY KEY, name TEXT); ALTER TABLE payees ALTER name SET ERASABLE;"


def op10_a_damaged_log_keeps_an_erased_value(net: Network, trigger: bool) -> None:
    """A validator mends its damaged log by a state sync. The control empties `data`, which also leads to one."""
    net.found(PAYEES, servers=4)
    net.configure(3, scrub_after_s=1, save_interval_ms=100, blocks_kept=100)
    net.start(0, 1, 2, 3)
    name = "Payee " + secrets.token_hex(16)
    net.wait_for_height(net.sql(f"INSERT INTO payees VALUES (1, '{name}')")["height"] + 2, server=3)
    net.stop(3)
    if trigger:
        [blocks] = net.dir.glob("server-3/data/log/*-blocks-values/*")
        with open(blocks, "r+b") as file:
            file.write(b"\xff" * 16)
    else:
        net.must_call("rm", "-r", "server-3/data")
    net.start(3)
    net.wait_for("server-3", "installed the snapshot")

    net.wait_for_height(net.sql("ERASE name FROM payees WHERE id = 1")["height"] + 1, server=3)
    until(lambda: not net.files_with("server-3/data/state", name), "the name has left the state")
    until(lambda: net.metric("troth_unscrubbed_erasures", server=3) == 0, "the scrub has ended")
    # docs/erasure.md says how long the log and `kept-N` hold it.
    left = [path for path in net.files_with("server-3", name) if not re.search("data/(log/|kept-)", path)]
    bug_if(any("data/damaged/" in path for path in left), "after the scrub, the erased name is still in data/damaged")
    assert not left, left


def op6_a_backups_torn_proof_keeps_erased_values(net: Network, trigger: bool) -> None:
    """An update runs out of room while it writes its proof. A limit on the size of files stands for the full disk."""
    net.up(PAYEES)
    net.troth("backup", "take", "backup")
    name, done = "Payee " + secrets.token_hex(40), threading.Event()

    def keep_blocks_full() -> None:
        first = 0
        while not done.is_set():
            net.sql(f"INSERT INTO payees SELECT n, '{name}' FROM generate_series({first}, {first + 49}) n")
            first += 50

    def update_fails() -> bool:
        limited = net.call("bash", "-c", 'trap "" XFSZ; ulimit -f 4; exec "$@"', "-", TROTH, "backup", "take", "backup")
        return "proof-" in limited.stderr

    writer = threading.Thread(target=keep_blocks_full)
    writer.start()
    try:
        until(
            update_fails if trigger else lambda: net.troth("backup", "take", "backup"), "an update has met the writes"
        )
    finally:
        done.set()
        writer.join()
    net.sql("ERASE name FROM payees WHERE id >= 0")
    for command in "take", "take", "check":
        net.troth("backup", command, "backup")
    left = [path for path in net.files_with("backup", name) if "proof-" in path]
    bug_if(left, "after two updates, a cut proof still holds erased names")


def st2_a_row_with_many_versions_cannot_be_erased(net: Network, trigger: bool) -> None:
    """Each version costs by its indexes and columns, so 300 of a wide row are too many. The control has 30."""
    columns = [f"c{n}" for n in range(20)]
    indexes = "".join(f"CREATE INDEX ON funds ({column});" for column in columns)
    net.up(f"CREATE TABLE funds (id INT PRIMARY KEY, name TEXT, {' INT DEFAULT 0, '.join(columns)} INT); {indexes}")
    net.sql("INSERT INTO funds (id, name) VALUES (7, 'For Ana Silva')")
    net.proxy()

    def update(times: int) -> None:
        with net.connect() as database:
            for _ in range(times):
                database.execute("UPDATE funds SET c0 = c0 + 1 WHERE id = 7")

    with ThreadPoolExecutor(30) as pool:
        list(pool.map(update, [10 if trigger else 1] * 30))
    enacted = net.try_sql(f"ENACT '{net.approve('ERASE name FROM funds WHERE id = 7')}'")
    bug_if(enacted.get("code") == "too_much_work", "the approved erasure of one name needs too much work")
    assert enacted["status"] == "committed", enacted


def kn37_one_members_erasure_shuts_the_others_out(net: Network, trigger: bool) -> None:
    """Member 1 erases a minute after member 0. In the control member 0 erases nothing."""
    net.up(PAYEES, members=2)
    net.sql("INSERT INTO payees VALUES (1, 'Ana'), (2, 'Ben')")
    if trigger:
        net.sql("ERASE name FROM payees WHERE id = 1")
        time.sleep(62)
        net.rows("SELECT id FROM payees", "--strict")
    erased = net.try_sql("ERASE name FROM payees WHERE id = 2", key="member-1")
    bug_if(erased.get("code") == "erasure_window_closed", "the second erasure is rejected, and is not tried again")
    assert erased["status"] == "committed", erased
