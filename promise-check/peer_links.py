"""The encrypted links between validators. They are not from docs/protocol.md: they are the consensus engine's."""
# mypy: disable-error-code="import-not-found"

import itertools
import socket
import struct
import time
from collections.abc import Callable
from pathlib import Path

import wire
from cluster import PORT
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

PEER_PORT = PORT + 50
NEW, FORK, NOISE, VERSION, TAG_BYTES = 0, 2, 3, b"\1", 16
DATA = 0  # the first byte of a record that is not a ping


class Key:
    def __init__(self, path: Path) -> None:
        secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(path.read_text().strip()))
        self.sign: Callable[[bytes], bytes] = secret.sign
        self.public: bytes = secret.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


class Transcript:
    def __init__(self, kind: int, key: bytes | None, *parts: bytes) -> None:
        self.key, self.data = key, bytes([kind])
        self.add(*parts)

    def add(self, *parts: bytes) -> "Transcript":
        self.data += b"".join(part + wire.varint(len(part))[::-1] for part in parts)
        return self

    def digest(self) -> bytes:
        return bytes(wire.blake3(self.data, self.key))

    def branch(self, *parts: bytes, kind: int = FORK) -> "Transcript":
        return Transcript(kind, self.digest(), *parts)


def frame(data: bytes) -> bytes:
    return bytes(wire.varint(len(data)) + data)


def record(channel: int, epoch: int, message: bytes) -> bytes:
    return bytes([DATA, channel]) + frame(struct.pack("<I", epoch) + message)


def split_record(data: bytes) -> tuple[int, int, bytes]:
    """The inverse of `record`."""
    start = wire.read_varint(data, 2)[1]
    return data[1], int.from_bytes(data[start : start + 4], "little"), data[start + 4 :]


class Link:
    """Call `dial` or `answer` first."""

    def __init__(self, connection: socket.socket, network_id: bytes) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection, self.file, self.secret = connection, connection.makefile("rb"), X25519PrivateKey.generate()
        self.offer: bytes = self.secret.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        self.date = struct.pack(">Q", int(time.time() * 1000))
        self.namespace = Transcript(NEW, None, b"troth/" + network_id + b"/peers/2_STREAM")

    def dial(self, key: Key, listener: bytes) -> None:
        said = self._begin(self.date, listener, key.public, self.offer)
        self.connection.sendall(frame(key.public) + frame(self.date + self.offer + key.sign(b"\0" + said.digest())))
        date, offer, _, confirmation = struct.unpack("2x8s32s64s32s", self._read(138))
        said.add(date, offer, self.secret.exchange(X25519PublicKey.from_public_bytes(offer)))
        if confirmation != said.branch(b"confirmation_l2d").digest():
            raise ConnectionError("the handshake has changed")
        self.connection.sendall(frame(said.branch(b"confirmation_d2l").digest()))
        self._derive_ciphers(said, b"cipher_d2l", b"cipher_l2d")

    def read_dialer(self) -> bytes:
        """The key that the caller claims, which comes before `answer`."""
        return self._read(33)[1:]

    def answer(self, key: Key, dialer: bytes) -> None:
        date, offer, _ = struct.unpack("x8s32s64s", self._read(105))
        said = self._begin(date, key.public, dialer, offer).add(self.date, self.offer)
        signature = key.sign(b"\0" + said.digest())
        said.add(self.secret.exchange(X25519PublicKey.from_public_bytes(offer)))
        self.connection.sendall(frame(self.date + self.offer + signature + said.branch(b"confirmation_l2d").digest()))
        if self._read(33)[1:] != said.branch(b"confirmation_d2l").digest():
            raise ConnectionError("the handshake has changed")
        self._derive_ciphers(said, b"cipher_l2d", b"cipher_d2l")

    def send(self, data: bytes) -> None:
        self.connection.sendall(self._seal(struct.pack(">I", len(data))) + self._seal(data))

    def receive(self) -> bytes:
        return self._unseal(struct.unpack(">I", self._unseal(4))[0])

    def _begin(self, date: bytes, listener: bytes, dialer: bytes, offer: bytes) -> Transcript:
        return self.namespace.branch(b"_COMMONWARE_CRYPTOGRAPHY_SAKE", VERSION, date, listener, dialer, offer)

    def _derive_ciphers(self, said: Transcript, *labels: bytes) -> None:
        keys = said.branch(b"_COMMONWARE_STREAM_CUPS", VERSION)
        self.sealer, self.opener = (ChaCha20Poly1305(keys.branch(label, kind=NOISE).digest()) for label in labels)
        self.sealed, self.opened = itertools.count(), itertools.count()

    def _seal(self, data: bytes) -> bytes:
        return bytes(self.sealer.encrypt(next(self.sealed).to_bytes(12, "little"), data, None))

    def _unseal(self, count: int) -> bytes:
        return bytes(self.opener.decrypt(next(self.opened).to_bytes(12, "little"), self._read(count + TAG_BYTES), None))

    def _read(self, count: int) -> bytes:
        if len(data := self.file.read(count)) < count:
            raise ConnectionError("the peer hung up")
        return data
