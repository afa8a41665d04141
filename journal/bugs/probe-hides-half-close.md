# Probes hid a close of the sending side behind a deep pipeline (mended in part)

**Found** by a model's check of [the probes](short-stall-refuses-bulk-pipeline.md).

**It shows** when a client pipelines 9,000 writes and closes its sending side while the node is paused for 3 s. The node went on with them, over a later confirmed write.

**Cause.** Such a client still accepts bytes, so a probe took it for present, and the server did not read on to the end of the stream.

**Fix.** Probes vouch only for a client that was seen in the last 2 s. After a longer gap the server reads on, and refuses what has no room, until it finds the end or the socket stays empty.

**Cost.** A node that stands still for over 2 s ends a bulk writer's pipeline with 429, as a request that waits for so long already did.

**Test.** `ReplyProbeTest.afterALongPauseNoProbeVouchesForAWriter`.

**On the way.** After a shorter stall, or none, the close stays hidden: it lies in the client's own kernel, behind the requests that the server has not read, and the server's memory and packets are those of a writer that stays. Only reading on tells them apart, and that refuses every bulk writer. It stays the known issue `probe-hides-half-close`.
