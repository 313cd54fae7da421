---
state: fixed
---
# ED5: A cross-check gave up long before 2 s

An independent test of retired keys found it. After the one honest address had closed one call, 15 of 20 new clients accepted a forged row. With `--timeout 2` and an honest reply after 1.2 s, 6 of 6 did.

**The cause.** A call that failed was never repeated, and the wait was at most half of the timeout.

**The fix.** A call that fails is made again 0.25, 0.75 and 1.75 s after the first, and so is the fetching of proofs. The wait is always 2 s. If the deadline comes first, the request ends in a timeout, and nothing is recorded.

**The tests.** `an_honest_address_saves_a_new_client_although_it_closes` and `a_short_timeout_does_not_shorten`.

**The cost.** Without an attestation, one dead address costs a new client 1.75 s and three more calls, where it cost nothing. With a timeout below that, such a client fails although an honest server answers. No count of answers could end the wait sooner, since all addresses but one may be the attacker's.

**A wrong guess.** The wait was first counted from the end of the scouts' turn, as before. With patient scouts that made it 2.9 s among two addresses, so it now counts from the last call.

**Review.** An independent review found that a reply with an attestation still waited for the cross-check beside it. With a timeout of 2 s and a dead server, 32 of 32 writes failed. An attestation now ends that wait, and every call of a cross-check asks for one. The test is `an_attestation_ends_the_wait`.
