"""Frees a twin from its lease of votes, as a liar would free itself by changing its code.

A server sees a round only once 7 peers have granted that, and nine honest servers are too few to give two copies 7 each. So the check
calls a twin with the keys of honest servers, and grants it every round. It sends no vote, and it calls no honest server.
The handshake and the records are not from docs/protocol.md: they are the consensus engine's."""
import itertools, os, socket, struct, time
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
import wire
from cluster import PORT, address
from common import now, threads

PEER_PORT, INQUIRIES, RENEWAL, GRANT, EVERY_VIEW = PORT + 50, 6, 5, 6, 2**62
NEW, FORK, NOISE, VERSION, TAG_BYTES = 0, 2, 3, b"\1", 16
FIRST_EPOCH = bytes(4)  # each message between peers begins with its epoch


class Transcript:
    def __init__(self, kind, key, *parts):
        self.key, self.data = key, bytes([kind])
        self.add(*parts)

    def add(self, *parts):
        self.data += b"".join(part + wire.varint(len(part))[::-1] for part in parts)
        return self

    def digest(self):
        return wire.blake3(self.data, self.key)

    def branch(self, *parts, kind=FORK):
        return Transcript(kind, self.digest(), *parts)


def connect(link, network, seed, seat):
    """Shakes hands with server `seat`, as the owner of `seed`. Returns a function that sends a message, and one that receives one."""
    file, secret, sent_at, own = link.makefile("rb"), X25519PrivateKey.generate(), struct.pack(">Q", int(time.time() * 1000)), wire.public(seed)
    offer, frame = secret.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw), lambda data: wire.varint(len(data)) + data

    def read(count):
        if len(data := file.read(count)) < count:
            raise ConnectionError("the twin hung up")
        return data

    said = Transcript(NEW, None, b"troth/" + network.id + b"/peers/2_STREAM").branch(b"_COMMONWARE_CRYPTOGRAPHY_SAKE", VERSION, sent_at, network.committee[seat], own, offer)
    link.sendall(frame(own) + frame(sent_at + offer + wire.sign(seed, b"\0" + said.digest())))
    answered_at, counteroffer, _, confirmation = struct.unpack("2x8s32s64s32s", read(138))
    said.add(answered_at, counteroffer, secret.exchange(X25519PublicKey.from_public_bytes(counteroffer)))
    if confirmation != said.branch(b"confirmation_l2d").digest():
        raise ConnectionError("the handshake has changed")
    link.sendall(frame(said.branch(b"confirmation_d2l").digest()))

    def cipher(label, use):
        key, nonces = ChaCha20Poly1305(said.branch(b"_COMMONWARE_STREAM_CUPS", VERSION).branch(label, kind=NOISE).digest()), itertools.count()
        return lambda data: use(key, next(nonces).to_bytes(12, "little"), data, None)

    seal, unseal = cipher(b"cipher_d2l", lambda key, *rest: key.encrypt(*rest)), cipher(b"cipher_l2d", lambda key, *rest: key.decrypt(*rest))

    def send(channel, message):
        record = bytes([0, channel]) + frame(FIRST_EPOCH + message)
        link.sendall(seal(struct.pack(">I", len(record))) + seal(record))

    return send, lambda: unseal(read(struct.unpack(">I", unseal(read(4 + TAG_BYTES)))[0] + TAG_BYTES))


def grant_every_view(cluster, twins, grantors):
    """The twins must be voting, and cut off from the grantors. It lasts until a twin restarts or fetches a state."""
    failures = {}

    def grant(twin, grantor):
        seed, end = bytes.fromhex((cluster[grantor].folder / "key").read_text().strip()), now() + 60
        while now() < end:  # a server refuses a peer that it has just called
            try:
                with socket.create_connection((address(twin), PEER_PORT), 3) as link:
                    send, receive = connect(link, cluster.network, seed, cluster[twin].seat)
                    send(INQUIRIES, struct.pack(">QB", EVERY_VIEW, GRANT) + b"\0\0")
                    send(INQUIRIES, (nonce := os.urandom(8)) + bytes([RENEWAL]))
                    while now() < end:
                        if nonce in receive():  # it reads its messages in order
                            return failures.pop((twin, grantor), None)
                    failures[twin, grantor] = "no answer"
            except OSError as error:
                failures[twin, grantor] = repr(error)
                time.sleep(0.1)

    threads((grant, twin, grantor) for twin in twins for grantor in grantors)
    if failures:
        raise RuntimeError(f"the twins took no grants; if the links between peers have changed, change grants.py: {failures}")
