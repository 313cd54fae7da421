---
area: overload
summary: One CORS header; an OpenAPI description from the routes; how the demo serves the app
---

# Servers and the demo, as a browser meets them

**Any origin may read a reply.** Rows are public and no request has a credential, so every reply says
`Access-Control-Allow-Origin: *`. That is 32 bytes, added in one place, after the refusals that are made before the routes.
Echoing the origin would need `Vary`, and a cache would then keep a copy for each site that hosts the app.
A 429 or 503 takes 44 bytes more, so that a page can read `Retry-After`.

**The OpenAPI description comes from the routes.** A handler cannot be routed without its description, and an error's `code`, status
and meaning are one enum. *Measured* by hand, on a voter and a mirror:

```sh
openapi-spec-validator docs/openapi.json
schemathesis run http://127.0.0.1:7400/v1/openapi.json --checks all --exclude-checks positive_data_acceptance
```

The first run found that `from` was described as signed, and that the body of `/v1/time` had no length. The check that is left out
takes any bytes for a valid message, which no JSON schema can rule out. So this run seldom gets past the decoders; [fuzz/](../fuzz) does.

**The binary does not hold the app.** Otherwise `cargo build` would need Node. `troth demo --app DIR` serves it on a port of its own,
as any static host might. The build compresses the wasm beforehand, since it is most of a first visit (*measured*):

| Brotli's level | Bytes | Time |
|---|--:|--:|
| 4, as a host does while it serves | 286,259 | 15 ms |
| 11 | 238,147 | 1.4 s |

**The demo prints no QR code.** It listens on loopback. On the local network the app would not work either, since a browser keeps
keys and offline files only for HTTPS or loopback. `adb reverse` gives an Android phone the same loopback ports.

**The demo's levers take only its own page.** `demo/grant` signs with a charity's key, and any site can POST to loopback.
So a request's `Origin` must be its `Host`, and that must name loopback, which stops a site that points its own name there.
