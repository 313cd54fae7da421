"""Gives each scenario that cuts a validator's power a twin, in which the machine also loses its memory."""

from typing import TYPE_CHECKING

from scenarios import ALL, GROUPS, scenario

if TYPE_CHECKING:
    from run import Run

WITH_POWER_CUTS = [
    *("quick", "disks", "power", "power-folders", "absence", "storm", "lost-folders"),
    *("interrupted-imports", "proxy-faults", "bare-quorum", "entry-point", "trimmed-logs"),
    *("evolution", "byzantine-evolution", "audits", "closed-books", "key-scopes", "subscriptions"),
    *("upgrade", "upgrade-after-crash", "upgrade-in-turn", "upgrade-from-copies"),
]


def add_twins() -> None:
    """Call it once all other scenarios are known."""
    for name in WITH_POWER_CUTS:
        add_twin(name)
    plain = [name for group, names in GROUPS.items() if group != "reboots" for name in names]
    GROUPS["all"] = plain + GROUPS["reboots"]
    GROUPS["each"] = [f"{name}-reboots" if name in WITH_POWER_CUTS else name for name in plain]


def add_twin(name: str) -> None:
    def twin(run: "Run") -> None:
        run.cluster.loses_memory = True
        ALL[name](run)

    twin.__name__, twin.__doc__ = f"{name}-reboots", f"As `{name}`, but a power cut also erases the machine's memory."
    # The absent servers of `power` return. In the other twins, operators end the waits.
    scenario("reboots", **ALL[name].mix | {"vouches": name != "power", "halts": False})(twin)
