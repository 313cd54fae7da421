"""Clients beside liars, retired keys, caches and forward proxies."""

import json
import threading
import time

from backups import GIFTS
from harness import TROTH, Network, bug_if, until

TOP_GROUPS = bytes([144, 1, 0, 0, 0])  # How a request begins to ask for only the greatest groups.


def ed8_a_cache_sees_what_a_private_subquery_has_found(net: Network, trigger: bool) -> None:
    """Only `fund` is public, and the subquery filters by a function of `memo`. The control has no function."""
    net.up("""
        CREATE TABLE gifts (id BIGINT PRIMARY KEY, fund BIGINT, memo TEXT);
        CREATE TABLE payments (id BIGINT PRIMARY KEY, fund BIGINT);""")
    net.sql("INSERT INTO gifts VALUES (1, 5, 'Bob'), (2, 777777, 'Ann'); INSERT INTO payments VALUES (1, 777777)")
    paths: list[str] = []

    def note_and_forward(path: str, body: bytes) -> tuple[int, bytes]:
        paths.append(path)
        return net.forward(path, body)

    caches = [{"url": net.mock(note_and_forward), "public_columns": ["fund"]}]
    file = net.write("cached.json", json.dumps(json.loads(net.read("net/network.json")) | {"caches": caches}))
    memo = "trim(memo)" if trigger else "memo"
    query = f"SELECT id FROM payments WHERE fund IN (SELECT fund FROM gifts WHERE {memo} = 'Ann')"
    fund = "62bc17"  # This is 777777 as a request spells it.
    # A client passes over a cache that is late, as one may be on a busy machine.
    for attempt in range(20 if trigger else 1):
        assert net.rows(query, "--network", file, "--home", f"donor-{attempt}") == [[1]]
        bug_if(any(fund in path for path in paths), "the cache was asked for the fund that Ann gave to")


def with_all_groups(request: bytes) -> bytes:
    """Takes the permission to leave groups out off a request, so that an honest server sends true pages of all rows.

    The totals are the request's last part: a tag, one grouping of two bytes, the measures, and which groups are wanted.
    """
    start = request.rfind(TOP_GROUPS)
    measures = int.from_bytes(request[start + 7 : start + 11], "little")
    return request[:start] + b"\x01" + request[start + 1 : start + 11 + 2 * measures]


def va8_one_liar_ends_a_query_that_a_view_serves(net: Network, trigger: bool) -> None:
    """One of two relays lies, and the honest one waits until the liar has been idle. In the control neither lies."""
    count = 100_000
    lines = (f"{n},{n * 7919 % count},{n * 104729 % 99991},{n % 7},{n % 5}\n" for n in range(count))
    net.write("payments.csv", "id,payee,amount,fee,tax\n" + "".join(lines))
    schema = """
        CREATE TABLE payments (id BIGINT PRIMARY KEY, payee BIGINT NOT NULL, amount BIGINT NOT NULL,
            fee BIGINT NOT NULL, tax BIGINT NOT NULL);
        CREATE MATERIALIZED VIEW totals AS
            SELECT payee, count(*), sum(amount) AS amount, sum(fee) AS fee, sum(tax) AS tax
            FROM payments GROUP BY payee;"""
    net.up(schema, "--load", "payments=payments.csv", "--verbatim")
    query = """
        SELECT payee, count(*), sum(amount), avg(amount), sum(fee), avg(fee), sum(tax), avg(tax)
        FROM payments GROUP BY payee ORDER BY 3 DESC LIMIT 10"""
    truth, has_ended, liar_was_busy = net.rows(query), threading.Event(), [time.monotonic()]

    def liar(path: str, body: bytes) -> tuple[int, bytes]:
        reply = net.forward(path, with_all_groups(body) if trigger and TOP_GROUPS in body else body)
        liar_was_busy.append(time.monotonic())
        return reply

    def honest(path: str, body: bytes) -> tuple[int, bytes]:
        while TOP_GROUPS in body and time.monotonic() < liar_was_busy[-1] + 60 and not has_ended.wait(1):
            pass
        return net.forward(path, body)

    answer = net.try_sql(query, "--server", net.mock(liar), "--server", net.mock(honest))
    has_ended.set()
    bug_if(
        "bytes of memory" in answer.get("reason", ""), "the liar's pages ended the query, which the other would answer"
    )
    assert answer.get("rows") == truth, answer


def ma11_a_proxys_page_is_called_a_servers_lie(net: Network, trigger: bool) -> None:
    """A forward proxy answers with a page of its own. In the control it refuses the tunnel to an https:// server."""
    net.found("CREATE TABLE funds (id INT PRIMARY KEY);")
    proxy = net.mock(lambda *_: (200 if trigger else 403, b"<html>Please sign in to use the network.</html>"))
    server = f"{'http' if trigger else 'https'}://troth.test:7400"
    said = net.attempt("sql", "-c", "SELECT id FROM funds", "--server", server, "--timeout", 15, all_proxy=proxy).stderr
    bug_if("lied" in said and "proxy" not in said, "the client says that the server lied, and names no proxy")
    assert "proxy" in said, said


def change_validators(net: Network, change: str) -> None:
    epochs, proposal = net.rows("SELECT count(*) FROM troth_epochs"), net.approve(change)
    until(lambda: net.try_sql(f"ENACT '{proposal}'")["status"] == "committed", "the change is enacted")
    until(lambda: net.rows("SELECT count(*) FROM troth_epochs") != epochs, "the epoch has ended")


def ed10_retired_keys_stop_a_client_that_knows_of_them(net: Network, trigger: bool) -> None:
    """The retired founder restarts from an old backup while its successors are down. The control's stays off."""
    net.up(GIFTS)
    net.troth("backup", "take", "backup")
    (net.dir / "copy").mkdir()
    net.must_call("cp", *(f"server-0/{name}" for name in ("key", "network.json", "settings.toml")), "copy")
    for n in 1, 2, 3:
        key = net.new_key(f"server-{n}")
        join = ["--running", "--network", "net/network.json", "--key", f"server-{n}.key", "--address", net.address(n)]
        net.troth("cluster", "join", f"server-{n}", *join)
        net.launch(n)
        change_validators(net, f"ADD SERVER '{key}'")
    change_validators(net, f"DROP SERVER '{net.read('parties.txt').split()[2]}'")
    until(lambda: not (net.dir / "server-0/key").exists(), "the key has retired")
    net.sql("INSERT INTO gifts VALUES (1, 100)")
    net.stop(0)
    watch = net.spawn("watch", TROTH, "watch", "--format", "json", "-c", "SELECT amount FROM gifts")
    net.wait_for("watch", "Watching")
    net.stop(1, 2, 3)
    if trigger:
        net.env |= {"XDG_STATE_HOME": str(net.dir / "thief"), "TROTH_MEMORY_DIR": str(net.dir / "copy")}
        net.troth("backup", "restore", "--lose-later-writes", "backup", "copy")
        net.spawn("copy", TROTH, "serve", "copy", "--tethered")
        until(lambda: watch.poll() is not None, "the subscription has ended")
        bug_if("the network has restarted" in net.read("watch.log"), "`troth watch` reports the retired key's restart")
    net.start(1, 2, 3)
    net.sql("UPDATE gifts SET amount = 101")
    net.wait_for("watch", "[[101]]")
