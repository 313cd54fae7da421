---
area: clients
summary: Proxies from the environment, credentials in URLs, the system's roots read only on need, TLS 1.2 for clients, RSA and P-384 for servers, and SIGHUP
---
# Other people's networks

## The problem
Four inputs after public bug reports of other databases all failed. A client whose only way out was a proxy timed out. A URL's password was ignored, and was printed by `troth status`.
A server refused RSA and P-384 keys. `SIGHUP` killed a validator, which systemd counts as a clean exit.

## Proxies
`hyper-util` already had the matcher, the tunnel and SOCKS 5, so they sit between our socket and TLS. `reqwest` would have replaced the sockets that save packets in an overload.

- Plain HTTP is forwarded and not tunnelled, since Squid by default refuses `CONNECT` to other ports than 443.
- The library's own reading of the variables takes an empty `HTTPS_PROXY` over a set `https_proxy`, and goes direct if a value is mistyped. So we read them. A mistyped proxy fails only the calls that would use it, since a failure at setup would stop a client on loopback too.
- A proxy's failure is reported as a refused connection. A proxy says 502 or 503 for a dead server, and the client should then move on at once.
- A proxy that is itself reached by `https://` is refused with a message. It would put a second TLS session's memory into the type of every connection.
- A client behind a proxy sends no datagram for a hint. It would pass the proxy by.
- Node's agents read the variables themselves from version 22.21. Their errors repeat the proxy's password, which the first version passed on, so those are rewritten.

## Credentials
| Option | Why not |
|---|---|
| Refuse them in `network.json` | A private copy of that file is how a program is configured. |
| Take them out when the file is read, into a table of the process | Two clients in one process could not have different passwords. |
| Strip them wherever a URL is printed | The next such place would forget to. |

So they stay in the `Network`, whose serialisation drops them, and `Servers` parts them from the URL before anything can show it. That covers backups, exports, publishers and the console's copy.
A validator compares URLs with those that its peers announce, and may gossip its own, so those few places strip them by hand.

## Roots
The built-in roots come first, and the system's are read once, when a certificate has an unknown issuer. `rustls-platform-verifier` would read them for every new client, and needs a JVM on Android.
A test gives the client a named pipe as its store, to show that it is not opened.

A server still judges a renewal without the system's roots. Its own machine may trust an authority that its clients do not.

## TLS 1.2
Only clients offer it. The client used to cork its second write, so that the end of the handshake shares a packet with the request. Under TLS 1.2, and after a `HelloRetryRequest`, that write needs an answer, and would have waited 200 ms for the kernel.
It is now corked only if it holds no handshake record in the clear. Clients also list P-384, without which a TLS 1.2 server may not use such a certificate.

## The cost on the direct path
Callgrind counted the instructions of `troth sql` against one local server over TLS, in the debug profile, three times each in turn. No time was measured.

| Queries | Before, in millions | After |
|--:|---|---|
| 1 | 11.75, 11.77, 11.76 | 11.76, 11.82, 11.79 |
| 300 | 286.2, 286.7, 284.0 | 285.0, 286.3, 286.7 |

## SIGHUP
To ignore it everywhere would leave `troth cluster up`, or a proxy with a key, running unseen after its window had closed. The sender does not tell the two cases apart, since a shell passes the hang-up on with `kill`.
A terminal that has hung up stops answering as one, so a command that had a terminal looks again half a second later. Servers never end by it.
