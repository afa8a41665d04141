# A vanished machine's pipelined takes consumed later tuples

**Found by** a test of the core and of the last fixes, by a model.

**How it showed.** A client pipelined waiting takes, and then its packets were dropped. Tuples that were written 10 s later were all taken, for nobody. 0.5.0 does that if a reply came before the takes, and the early bytes of `ReplyProbe` widened it.

**Cause.** Waiting takes rely on TCP's keepalive probes. Linux sends none while any byte is unacknowledged, and repeats that byte for a quarter of an hour.

**Fix.** Twice a second, `VanishedClients` looks up pipelining connections with takes in the kernel's table. It closes one whose data has been repeated four times, or whose probes go unanswered.

**Cost.** While such a connection is open, the process reads the table of all connections. Only Linux has it.

**Test.** `VanishedClientsTest` covers the table and the closing. Dropping packets needs root, so the tester's script is what failed before the fix.

**On the way.** `TCP_USER_TIMEOUT` would be the direct way, but Java's sockets do not offer it, and it would also close a live client that has merely stopped reading.
