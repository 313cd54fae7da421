---
state: partly fixed
---

# G47: a client used only as many validators as its file listed

**Found by** reading. It was a known limit.

**How it showed.** After the committee had grown, the one honest server in reach might never be asked.

**Cause.** A newcomer got a place only if a validator had left.

**Fix.** A place now has a list of addresses, and each failure moves it to the next. Further newcomers share the places. It costs nothing.

**Test.** `newcomers_take_the_places_of_those_that_left`, in `client/src/trust/addresses.rs`.

**What is left.** A server that answers, however uselessly, keeps its place from the newcomer that shares it. A client still cannot follow over 4 MiB of proofs.
