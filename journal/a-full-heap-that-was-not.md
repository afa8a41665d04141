# Three ways in which a node wrongly stayed full

A node refuses writes when a collection finds its heap three quarters full. Three tests met that refusal now and then, and
each time the product was wrong.

**A runaway task's memory counted as tuples.** The first whole run of `./test` failed because a write was refused just
after a hoarding task had been parked. The collection had happened while the task ran, and a verdict of "full" stands for
thirty times as long as its collection took. Retrying in the client would have hidden it, and made a real refusal slow. A
first "full" now waits for the running tasks to end, and is thrown away if one of them was stopped for hoarding.

**An idle follower kept the tuples that had been taken.** One run in three of the full-heap test hung, and a loop of the
same steps stuck once in 20. The leader held 24 MB and both followers 45 MB. A replica usually keeps three old versions, and
fewer when its node is full. These had last looked while there was still room, found nothing to drop, and asked never to be
woken. A replica now looks each second for as long as it holds anything that it could give up. The loop then passed 32
times in 32, which alone would be weak evidence; the heap histograms are the stronger. The price is one step a second for
an idle replica.

**Old versions were bounded by time and count, but not by bytes.** `SnapshotsTest` passed on a loaded machine and failed on
an idle one, with 293 MiB held for 3 MB of tuples. My first suspect, garbage counted as live, was wrong: the verdict follows a
full collection. With the data folders in memory, to stand in for an idle disk, it failed at the first try, and a class
histogram showed 2,448 snapshots holding 222 MB. A replica kept every version of the last 1.5 s, and each run replaced twenty
16 KB rows. So the faster the machine, the sooner it called itself full.

| Option | Why not, or why |
|---|---|
| Slow the test's feed | Any user with large rows and quick runs would meet the same refusal. |
| Drop old versions when the heap is found full, then collect again | A full collection in every cycle, and larger rows could overrun the heap between two looks. |
| A bound for each partition | It is either too small for a node with one partition or too large for one with 200. |
| A shared account that each version pays into and back | Every way in which a replica ends must remember to pay back. |
| **A second clock, which counts the bytes that the node has replaced** | Chosen. A version expires after 1.5 s or an eighth of the heap, whichever is first. Nothing is paid back. |

Only the last was built. The count is an estimate from two counters in the store, bytes put and pages copied, because an exact
one would walk both trees on every replica for every run. The same test now peaks at 53 MB of rows, against a bound of 54.

The shorter window showed up a second fault within the hour. A mirror's reader with 200 misses in a row lost its version,
started again on the newest, and lost that too, four times. Any reader slower than 1.5 s would have done so before. A reader
that starts again now pins its version, as a scan's second try already did.

The simulator does not model the heap, so it could have found none of these.
