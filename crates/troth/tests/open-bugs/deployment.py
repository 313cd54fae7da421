"""Publishers, TLS, and the machine around a server."""

import os
import select
import socket

from backups import GIFTS
from harness import PUBLISHER, ROOT, TROTH, Network, bug_if, until

from wire import blake3  # isort: skip


def certify(net: Network, name: str, host: str, issuer: str | None = None) -> None:
    """Makes a certificate as docs/tls.md says. It is marked as no authority."""
    net.must_call(
        *["openssl", "req", "-x509", "-days", "30", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"],
        *["-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName=IP:{host}", "-subj", f"/CN={name}"],
        *["-keyout", f"{name}.tls", "-out", f"{name}.pem"],
        *(["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.tls"] if issuer else []),
    )


def kn22_one_operators_tls_key_answers_for_another(net: Network, trigger: bool) -> None:
    """Validator 1 shows a certificate that operator 0 has issued. In the control a stranger has issued it."""
    hosts = ["127.0.0.1", "127.0.0.2"]
    for n, host in enumerate(hosts):
        certify(net, f"operator-{n}", host)
    certify(net, "stranger", "127.0.0.9")
    certify(net, "forged", hosts[1], issuer="operator-0" if trigger else "stranger")
    urls = [f"https://{host}:{net.port + n}" for n, host in enumerate(hosts)]
    net.found(GIFTS, servers=urls, lines=["tls-root operator-0.pem", "tls-root operator-1.pem"])
    for n, name in enumerate(["operator-0", "forged"]):
        (net.dir / f"server-{n}/tls").mkdir(exist_ok=True)
        net.write(f"server-{n}/tls/certificate.pem", net.read(f"{name}.pem"))
        net.write(f"server-{n}/tls/key.pem", net.read(f"{name}.tls"))
    net.launch(0, 1)
    until(lambda: net.try_sql("SELECT id FROM gifts", "--server", urls[0])["status"] == "verified", "the chain runs")
    asked = net.attempt("sql", "-c", "SELECT id FROM gifts", "--server", urls[1], "--timeout", 100 if trigger else 15)
    bug_if(asked.returncode == 0, "a certificate by operator 0 is accepted for the address of operator 1")
    assert "certificate" in asked.stderr, asked.stderr


def ma8_a_hint_comes_from_another_address(net: Network, trigger: bool) -> None:
    """The publisher listens on 0.0.0.0, and is called at its machine's second address. The control calls the first."""
    host, port = "127.0.0.2" if trigger else "127.0.0.1", net.port + PUBLISHER
    net.found(GIFTS, lines=[f"publisher {host}:{port} {net.new_key('publisher')}"])
    net.start(0)
    file = net.write("public.json", net.read("net/network.json"))
    net.spawn("publisher", TROTH, "cluster", "publish", file, "--key", "publisher.key", "--listen", f"0.0.0.0:{port}")
    servers = blake3(f"http://{net.address(0)}".encode())
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.bind(("127.0.0.1", 0))

        def is_answered() -> bool:
            client.sendto((b"troth hint " + servers + os.urandom(32)).ljust(256, b"\0"), (host, port))
            return bool(select.select([client], [], [], 0.5)[0])

        until(is_answered, "a hint has come")
        _, (sender, _) = client.recvfrom(256)
    bug_if(sender != host, f"the hint from {host} came from {sender}, so a client's connected socket drops it")


def ma2_tune_tcp_makes_an_expiring_route_permanent(net: Network, trigger: bool) -> None:
    """A mock of `ip` shows a route that a router has advertised. The control's route is static."""
    route = "default via fe80::1 dev eth0 " + ("proto ra metric 1024 expires 1790sec" if trigger else "metric 1024")
    (net.dir / "bin").mkdir()
    mocks = {
        "modprobe": "true",
        "grep": f'case "$*" in *bbr*) ;; *) PATH="{net.env["PATH"]}" exec grep "$@" ;; esac',
        "ip": f'case "$*" in *-6*show*) echo "{route}" ;; *change*) echo "$*" ;; esac',
    }
    for name, script in mocks.items():
        (net.dir / net.write(f"bin/{name}", f"#!/bin/sh\n{script}\n")).chmod(0o755)
    changed = net.must_call("sh", ROOT / "examples/deploy/tune-tcp", PATH=f"{net.dir}/bin:{net.env['PATH']}")
    bug_if("proto ra" in changed and "expires" not in changed, "an advertised route is set again without its expiry")
    assert trigger or "initcwnd" in changed, changed
