---
state: fixed
---
# ST5: A pause of one second silenced the publisher for three minutes

An independent test of costly traffic found it. A publisher with systemd's 1,024 open files was paused for 1.1 s while twelve validators each had 200 new visitors a second. It then had no file left to read `network.json`, so its lease ran out.
A review found the same limit by reading (MA16), and that its file had no `Cache-Control` (MA18). KN20 is the same root: the port admitted anyone without bound.

**The cause.** A server opened a connection for each batch of 5 ms while earlier calls waited, and kept them all. The publisher closed none, and kept no files for itself.

**The fix.** A server has at most 16 calls under way to a publisher. While all its publishers are that busy, its batch grows instead, so a far publisher is not left out.
The publisher's port is now served by the server's own transport. That raises the limit on files, keeps some for the process, closes idle connections, bounds heads, and shares time by address.

**The tests.** `a_pause_of_the_publisher_leaves_it_few_connections_and_it_attests_again`, and `a_password_in_the_file_is_neither_served_nor_silently_dropped` for the header. No test floods a publisher.

**The cost.** The publisher has one more thread. A publisher over 80 ms from a server gets larger batches less often, so a visitor there waits up to a sixteenth of a round trip longer (*computed*).
