# `cluster status` took 2 s longer for each hundred silent nodes

- **Found by** a model that listed the manual's promises: the interface allows 5 s, and the manual added 2 s for each hundred nodes.
- **It showed** with 240 of 250 nodes frozen, under TLS. On a machine with a load average of 75 to 115, the command took 10.6 to 13.0 s in four runs.
- **Cause.** At most 100 calls were open at once, so that none spent its 2 s behind the others' handshakes. A silent node kept its turn for all of that time.
- **Fix.** Once no call has ended for 30 ms and the network threads have done what they had, the open calls stop counting, and another hundred begin.
- **Cost.** Live nodes that all answer slowly are asked more of them at once.
- **Test.** `ProbeTest` asks 500 silent ports: 10.1 s without the fix, and within its 5 s with it. The frozen cluster took 6.7 to 9.7 s in turn with the runs above.
- **On the way.** A fixed slice of time for each call was rejected: with a thousand live nodes and TLS it lets the handshakes pile up again. In one run on the loaded machine, nine of the ten
  live nodes missed their 2 s. They ran at the low priority of a large local cluster, and the old code also missed three live nodes once.
