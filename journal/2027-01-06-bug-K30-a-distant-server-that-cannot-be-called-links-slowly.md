# K30: a distant server that cannot be called links slowly (open)

**How it showed.** An independent tester of [K26](2027-01-06-bug-K26-a-server-that-could-not-be-called-was-refused.md) had a firewall drop the packets for one real server's port for peers, among four, and restarted that server.
At a round trip of 0.2 s it had all its peers after 11 to 60 s. At 0.6 s it still lacked one after 100 s in 1 start of 3, and at 1.2 s in 7 of 13. Before K26's fix it had no peer at all by then, in 4 starts of 4.
Nothing is lost. But while the server lacks peers it may count among the f.

**The cause,** by reading. The peer takes calls only in its pauses, which are 3 s of every 6, so many calls are still refused. After each refusal, [K16's fix](2027-01-06-bug-K16-distant-servers-never-connected-again.md) makes the later server
in the committee wait eight times as long as the attempt took, so that it can be called. At 1.2 s that is about 20 s, and the call never comes.

**The test.** `a_distant_server_that_was_refused_calls_again_by_the_peers_next_pause`, in `host/peers/dials.rs`, is expected to fail. It shows that wait, and not the real links.

**What might fix it.** The pause after silence could grow while a peer stays silent, or a server could stop giving way to a peer that has not called it. Neither was tried, since both change how every link returns after a partition.
Opening the port is the cure meanwhile.
