# Sixty-four large takes ended all three nodes

- **Found by** an outside test of overload, by a model.
- **It showed** with 1,700 tuples of 100 KB on three nodes of 384 MB, and 64 workers that each took 40 over HTTP. The project's own notes had suspected it.
- **Cause.** Each take first fetched eight whole tuples from each of 24 partitions, to learn where matches were. Its reply was then bounded for each partition and not for the node, and charged only once built.
- **Fix.** [Room before a reply](../room-before-a-reply.md): bare peeks, an allowance for the node's leaders, and room that is set aside first.
- **Cost.** See there.
- **Test.** `CrowdsOfCallersTest`: `takersOverHttpDrainAQueue` and `javaTakersDrainAQueue`, on real processes.
- **On the way.** With 600 tuples both tests passed without the fix; they fail with 1,100.
