"""Networks that are founded from another's backup."""

from backups import GIFTS, take_backup
from erasure import PAYEES
from harness import TROTH, Network, bug_if, until

CLONE = 10  # The offset of a clone's first port.


def parties_of_clone(net: Network, members: list[int]) -> str:
    return net.write("clone.txt", "\n".join(net.parties([net.address(CLONE)], members, prefix="clone-")))


def uk1_a_clone_ignores_its_notice(net: Network, trigger: bool) -> None:
    """The original has a notice of its own. The control's never had one."""
    net.up(GIFTS, *(["--notice", 12] if trigger else []))
    take_backup(net, "backup")
    agreed = ["--parties", parties_of_clone(net, [0]), "--clone-of", "backup", "--clone-network", "net/network.json"]
    net.troth("cluster", "init", "clone", *agreed, "--notice", 600)
    check = [
        "cluster",
        "check",
        "--network",
        "clone/network.json",
        "--key",
        "clone-member-0.key",
        "--member",
        0,
        *agreed,
    ]
    net.troth(*check, "--notice", 600)
    bug_if(
        net.attempt(*check, "--notice", 5).returncode == 0, "the clone passes for a notice of 600 s and for one of 5 s"
    )


def uk2_a_clone_cannot_leave_out_a_dropped_member(net: Network, trigger: bool) -> None:
    """The clone's parties are the original's present members. The control drops nobody."""
    net.up(GIFTS, members=3)
    if trigger:
        net.enact("DROP MEMBER 1")
    members = [member for [member] in net.rows("SELECT member FROM troth_members ORDER BY 1")]
    take_backup(net, "backup")
    cloned = net.attempt("cluster", "clone", "backup", "clone", "--parties", parties_of_clone(net, members))
    bug_if("member 1 must come next" in cloned.stderr, "the clone demands a key for the member that was dropped")
    assert cloned.returncode == 0, cloned.stderr


def uk3_a_clone_of_a_stale_backup_gives_no_warning(net: Network, trigger: bool) -> None:
    """The backup is taken in a halt, with `--allow-stale`. The control's is taken while the chain runs."""
    net.found(GIFTS, servers=4)
    net.start(0, 1, 2, 3)
    net.sql("INSERT INTO gifts VALUES (1, 5)")
    if trigger:
        net.stop(1, 2, 3)
    net.troth("backup", "take", "backup", *(["--allow-stale"] if trigger else []))

    def warns(*command: object) -> bool:
        done = net.attempt(*command)
        assert done.returncode == 0, done.stderr
        return "may lack confirmed writes" in done.stdout + done.stderr

    is_stale = warns("backup", "check", "backup")
    assert is_stale == trigger
    has_warned = warns("cluster", "clone", "backup", "clone", "--parties", parties_of_clone(net, [0]))
    bug_if(is_stale and not has_warned, "`backup check` warns that writes may be missing, and `cluster clone` does not")


def op12_a_backup_of_a_clone_never_ends(net: Network, trigger: bool) -> None:
    """The original has had an erasure while its time was ahead. The control's time is right."""
    net.found(PAYEES)
    net.configure(0, clock_ahead_s=86_400 if trigger else 0)
    net.start(0)
    net.sql("INSERT INTO payees VALUES (1, 'Ana')")
    net.sql("ERASE name FROM payees WHERE id = 1")
    take_backup(net, "backup")
    agreed = ["--parties", parties_of_clone(net, [0]), "--clone-of", "backup", "--clone-network", "net/network.json"]
    net.troth("cluster", "init", "clone", *agreed)
    net.troth(
        "cluster", "join", f"server-{CLONE}", "--network", "clone/network.json", "--key", "clone-server-0.key", *agreed
    )
    net.start(CLONE)
    take = net.spawn("take", TROTH, "backup", "take", "of-clone", "--network", "clone/network.json")
    until(lambda: take.poll() is not None or len(list(net.dir.glob("of-clone/proof-*"))) > 20, "the backup has got on")
    bug_if(take.poll() is None, "a backup of one row has begun again at 20 heights")
    assert take.poll() == 0
