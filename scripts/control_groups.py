"""Temporary control groups that limit a command's memory and processor time, under cgroup v1 or v2. They need root."""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT = Path("/sys/fs/cgroup")
QUOTA_PERIOD_US = 50_000
# What docs/deploying.md advises for a server of whole cores. A group that has used up its quota stands still until the period ends.
SHORT_PERIOD_US = 20_000
# cgroup v1 gives a group 1,024 shares by default, and v2 a weight of 100.
WEIGHT_PER_SHARE = 100 / 1024
WEIGHT_MAX = 10_000


class ControlGroupError(Exception):
    pass


@dataclass
class Group:
    """The group's folder for each of its controllers. Under v2 those are the same."""

    folders: dict[str, Path]

    def joining(self) -> list[str]:
        """The words that run the rest of a command line in this group."""
        script = 'echo $$ >"$0/cgroup.procs" && exec "$@"'
        return [word for folder in set(self.folders.values()) for word in ["sh", "-c", script, str(folder)]]

    def processes(self) -> list[int]:
        return [int(pid) for pid in (next(iter(self.folders.values())) / "cgroup.procs").read_text().split()]

    def set_memory(self, megabytes: int) -> None:
        folder = self.folders["memory"]
        (folder / ("memory.max" if is_v2() else "memory.limit_in_bytes")).write_text(str(megabytes * 1_000_000))

    def set_shares(self, shares: int) -> None:
        if is_v2():
            (self.folders["cpu"] / "cpu.weight").write_text(str(min(round(shares * WEIGHT_PER_SHARE), WEIGHT_MAX)))
        else:
            (self.folders["cpu"] / "cpu.shares").write_text(str(shares))

    def set_cores(self, cores: float, period_us: int = QUOTA_PERIOD_US) -> None:
        folder = self.folders["cpu"]
        quota_us = round(cores * period_us)
        if is_v2():
            (folder / "cpu.max").write_text(f"{quota_us} {period_us}")
        else:
            (folder / "cpu.cfs_period_us").write_text(str(period_us))
            (folder / "cpu.cfs_quota_us").write_text(str(quota_us))


@contextmanager
def control_group(name: str, *controllers: str) -> Iterator[Group]:
    """Makes a group with these controllers. Its processes must have ended when the block does."""
    parents = parents_v2(controllers) if is_v2() else parents_v1(controllers)
    folders = {controller: parent / f"troth-{os.getpid()}-{name}" for controller, parent in parents.items()}
    with ExitStack() as stack:
        for folder in set(folders.values()):
            try:
                folder.mkdir()
            except OSError as error:
                raise ControlGroupError(f"cannot make a control group, which needs root: {error}") from error
            stack.callback(folder.rmdir)
        yield Group(folders)


def forget_cached(folder: Path) -> None:
    """Drops a folder's files from the system's cache. Those are charged to whoever read them first, and would be free."""
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_v2() -> bool:
    return (ROOT / "cgroup.controllers").exists()


def own_groups() -> dict[str, str]:
    """The path of this process's group for each controller of v1, and under the empty name for v2."""
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    return {controller: path.lstrip("/") for _, names, path in lines for controller in names.split(",")}


def parents_v1(controllers: tuple[str, ...]) -> dict[str, Path]:
    own = own_groups()
    if not own.keys() >= set(controllers):
        raise ControlGroupError(f"this machine lacks control groups for {' and '.join(controllers)}")
    return {controller: ROOT / controller / own[controller] for controller in controllers}


def parents_v2(controllers: tuple[str, ...]) -> dict[str, Path]:
    """Under v2 a group with processes can pass no controller on, so this finds the nearest above it that does."""
    own = Path(own_groups()[""])
    for parent in (ROOT / path for path in [own, *own.parents]):
        if set((parent / "cgroup.subtree_control").read_text().split()) >= set(controllers):
            return dict.fromkeys(controllers, parent)
    wanted = " ".join(f"+{controller}" for controller in controllers)
    raise ControlGroupError(f"no control group passes these on; write `{wanted}` to {ROOT}/cgroup.subtree_control")
