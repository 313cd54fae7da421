---
state: partly fixed
---

# M5: one lying server killed a Node program with one short reply

**How it showed.** An independent review of the libraries' edges sent a head with six `content-encoding` values and an unfinished body. Node 20.20 exited on an unhandled `error` event, which no `catch` could stop.

**Cause.** Node's `fetch` rejects such a reply, and leaves the body's stream without a listener. The next error on that stream ends the process.

**The fix.** In Node every call goes through `node:http` or `node:https`, as calls to a network with `tls_roots` already did. Nothing is decoded, and no redirect is followed.
That transport now also ends a call whose reply switches protocols, and destroys the request if the status fits no `Response`.

**A wrong guess.** Not aborting a `fetch` that has rejected seemed to protect programs that give Node's own `fetch` as an option, and the review's script passed with that alone.
The test then showed the same crash as soon as the liar closed its socket, so that change was taken back. The package's README now says what a given `fetch` must withstand.

**Tests.** `js/troth/test/hostile-replies.test.ts` puts 16 hostile replies beside an honest server.

**Cost.** A global dispatcher, as for an HTTP proxy, no longer applies unless the program gives `fetch`.

**What is left** has the expected failure "nor does one end a program that passes Node's own fetch".
