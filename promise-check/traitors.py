"""Turns real validators into Byzantine ones. Each runs the honest code, and what it tells its peers is forged on the way.

Their links to honest validators are diverted through this check, which holds the keys of both ends. It signs votes and
headers only with a traitor's key, and passes on unchanged all that honest validators send. The formats are the engine's.
"""

import contextlib
import math
import socket
import struct
import threading
from collections import Counter
from collections.abc import Iterator
from typing import TYPE_CHECKING

import wire
from cluster import HUB, address, sh
from common import Flag, Record
from peer_links import DATA, PEER_PORT, Key, Link, record, split_record

if TYPE_CHECKING:
    from run import Run

VOTES, CERTIFICATES, PROPOSALS, HEADER_SIGNATURES = 0, 1, 3, 8
NOTARIZE, NULLIFY, FINALIZE = 0, 1, 2
BLOCK_DOMAIN = 17
FIRST_PORT, PEER_PORTS = 7600, f"{PEER_PORT}-{PEER_PORT + 10}"
SO_ORIGINAL_DST = 80
EVIDENCE_VIEW = 12  # from this view of each epoch, one peer is sent two votes of a view that the traitor leads


class Forger:
    """The lies of one traitor. Half of its peers are told the truth, unless `lies_to_all` is set."""

    def __init__(self, key: Key, network_id: bytes, lies_to_all: Flag) -> None:
        self.key, self.network_id, self.lies_to_all = key, network_id, lies_to_all
        self.last_headers: dict[int, tuple[int, bytes]] = {-1: (0, b"")}  # by epoch: a height, and that header's hash
        self.second_blocks: dict[tuple[int, int], bytes] = {}  # by epoch and view
        self.witnesses: dict[int, int] = {}  # by epoch
        self.lies: Counter[tuple[int, str]] = Counter()

    def forge(self, data: bytes, peer: int) -> Iterator[bytes]:
        """The records that `peer` gets in place of this one."""
        channel, epoch, message = split_record(data) if data[0] == DATA else (None, 0, b"")
        is_on_other_side = peer % 2 == 1
        is_deceived = is_on_other_side or self.lies_to_all.wait()
        if channel == HEADER_SIGNATURES and message[0] == 0:
            height, digest = struct.unpack_from("<9xQ8x32s", message)
            self.last_headers[epoch] = max(self.last_headers.get(epoch, (0, b"")), (height, digest))
            if is_deceived:
                data = self.lie("header", channel, epoch, self.false_header(message))
        elif channel == PROPOSALS:
            second = self.second_block(epoch, message)
            if is_on_other_side:
                data = self.lie("block", channel, epoch, second)
        elif channel == VOTES and message[0] != NULLIFY and epoch - 1 in self.last_headers and is_deceived:
            view = wire.read_varint(message, 2)[0]
            # The engine keeps no evidence of votes that come after a view's quorum. A leader's own come before it.
            is_early = is_on_other_side and (epoch, view) in self.second_blocks
            if view >= EVIDENCE_VIEW and is_early and self.witnesses.setdefault(epoch, peer) == peer:
                yield data
            if is_on_other_side or (epoch, view) not in self.second_blocks:
                data = self.lie("vote", channel, epoch, self.false_vote(epoch, view, message))
        elif channel in (VOTES, CERTIFICATES, HEADER_SIGNATURES) and self.lies_to_all.wait():
            return  # a vote to nullify, or a certificate that may hold a true vote, would help
        yield data

    def lie(self, kind: str, channel: int, epoch: int, message: bytes) -> bytes:
        self.lies[epoch, kind] += 1
        return record(channel, epoch, message)

    def sign(self, namespace: bytes, message: bytes) -> bytes:
        name = b"troth/" + self.network_id + namespace
        return self.key.sign(wire.varint(len(name)) + name + message)

    def false_header(self, message: bytes) -> bytes:
        header_id = message[1:25] + message[25:57][::-1]
        return message[:1] + header_id + self.sign(b"_HEADER", header_id)

    def second_block(self, epoch: int, message: bytes) -> bytes:
        """It is as valid as the first, and a millisecond later."""
        size, start = wire.read_varint(message, 0)
        view, time_ms = struct.unpack_from("<8xQ18xQ", message, start)
        second = message[: start + 34] + struct.pack("<Q", time_ms + 1) + message[start + 42 :]
        self.second_blocks[epoch, view] = wire.H(BLOCK_DOMAIN, second[start : start + size])
        return second

    def false_vote(self, epoch: int, view: int, message: bytes) -> bytes:
        """It is for this traitor's second block, or else for one that nobody has proposed, on which all traitors agree."""
        kind, views, digest, signer = message[:1], message[1:-97], message[-97:-65], message[-65:-64]
        proposal = views + self.second_blocks.get((epoch, view), digest[::-1])
        namespace = self.last_headers[epoch - 1][1] + (b"_NOTARIZE" if message[0] == NOTARIZE else b"_FINALIZE")
        return kind + proposal + signer + self.sign(namespace, proposal)


def serve(run: "Run", traitor: int, listener: socket.socket, lies_to_all: Flag) -> None:
    keys: dict[int, Key] = {}

    def key_of(host: str) -> tuple[int, Key]:
        number = int(host.split(".")[2]) - 1
        return number, keys.get(number) or keys.setdefault(number, Key(run.cluster.net / f"server-{number}/key"))

    def pump(source: Link, target: Link, deceived: int | None) -> None:
        with contextlib.suppress(OSError):
            while True:
                data = source.receive()
                # At the end each machine is read, so the treason ends with the load.
                for forged in [data] if deceived is None or run.stop.wait() else forger.forge(data, deceived):
                    target.send(forged)
        for link in (source, target):
            with contextlib.suppress(OSError):
                link.connection.shutdown(socket.SHUT_RDWR)

    def intercept(incoming: socket.socket, origin: tuple[str, int]) -> None:
        with contextlib.suppress(OSError), incoming:
            port, host = struct.unpack_from(">2xH4s", incoming.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16))
            (caller, callers_key), (callee, callees_key) = key_of(origin[0]), key_of(socket.inet_ntoa(host))
            with socket.create_connection((socket.inet_ntoa(host), port)) as outgoing:
                near, far = Link(incoming, network_id), Link(outgoing, network_id)
                if near.read_dialer() != callers_key.public:
                    return
                far.dial(callers_key, callees_key.public)
                near.answer(callees_key, callers_key.public)
                threading.Thread(target=pump, args=(far, near, caller if callee == traitor else None), daemon=True).start()
                pump(near, far, callee if caller == traitor else None)

    def accept() -> None:
        while True:
            threading.Thread(target=intercept, args=listener.accept(), daemon=True).start()

    network_id = run.cluster.network.id
    forger, note = Forger(key_of(address(traitor))[1], network_id, lies_to_all), Record(run.out / f"traitor-{traitor}.jsonl")
    (accepting := threading.Thread(target=accept, daemon=True)).start()
    run.stop.wait(math.inf)
    for (epoch, kind), count in sorted(forger.lies.copy().items()):
        note(k="treason", srv=traitor, epoch=epoch, kind=kind, count=count)
    accepting.join()


def corrupt(run: "Run", traitors: list[int]) -> Flag:
    """It applies to each link that is made from now on. Returns the flag that has them lie to all their honest peers."""
    lies_to_all, among = Flag(), "{ " + ", ".join(map(address, traitors)) + " }"
    rules = []
    for traitor in traitors:
        with socket.create_server((HUB, FIRST_PORT + traitor)) as listener:
            run.fork(serve, run, traitor, listener, lies_to_all)
        for own, other in (("saddr", "daddr"), ("daddr", "saddr")):
            link = f"ip {own} {address(traitor)} ip {other} != {among} tcp dport {PEER_PORTS}"
            rules.append(f"{link} dnat to {HUB}:{FIRST_PORT + traitor};")
    sh("nft", "-f", "-", input="table ip treason { chain divert { type nat hook prerouting priority -100; " + " ".join(rules) + " }; }\n")
    run.cluster.traitors.update(traitors)
    return lies_to_all
