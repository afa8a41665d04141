# What became of the caveats of 0.3.0

A model listed 29 places where the manual of 0.3.0 took a promise back. Another judged each against today's manual, code and journal, by reading.
Where a row has several verdicts, the first is its worst. Names in brackets are scripts in `tools/known-issues`. The fixes that are suggested have not been tried.

| | Caveat | Verdict |
|---|---|---|
| K1 | Most disks bad at once, a sync that lies, a node that lies | **Follows.** "Saved" means on a majority, and no program can tell a sync that lies from one that does not. |
| K2 | A partition goes back after `--accept-data-loss` | **Narrowed.** What only the lost disks had is gone, on the operator's word. [Later writes keep every promise](a-new-life.md). |
| K3 | A revived past cluster serves old data; `--create` starts a second | **Narrowed.** It stops at its first word with a member, and [`--join` wins](bugs/create-with-join.md). The rest [no node can know](who-is-a-member.md#what-no-node-can-know). |
| K4 | One or two nodes tolerate no failure; a drain lowers replicas | **Follows** from majorities. The autoscaler [no longer lowers five](bugs/autoscale-lowers-replicas.md); only an operator does. |
| K5 | After a reboot a live majority is not enough | **Follows.** A rebooted disk [cannot be told from an old copy](the-restart-rule.md), and the missing node may hold the only other copy. Without `/dev/shm`, another folder that a reboot empties could hold the witness. |
| K6 | One lost partition stops scans, runs, backups and upgrades | **Follows.** It may hold a match, or have sent one. An upgrade [now turns back](turning-back.md), though a drain or hold still waits for partition 0. Wider than before: [a merged bag's reads](bugs/merged-read-goes-back.md) wait too. |
| K7 | A write to such a partition is unknown | **Cannot be known.** Its entry may be on the nodes that are missing. It [no longer overtakes a later write](bugs/unknown-write-overtakes.md). |
| K8 | A write of many tuples may be saved in part | **Follows.** Only tasks are promised to be atomic. A repeat under the key finishes it, and a rule can emit many tuples at once. |
| K9 | "Once" needs a key, and lasts ten minutes | **Bug:** a repeat after ten deploys (`repeat-after-ten-deploys`). Keep each program for as long as a key names it. A different call under a used key is [narrowed](a-key-without-its-home.md), to a little more than no design can avoid. Without a key, a repeat cannot be told from a new call. |
| K10 | A keyless take loses its tuple if its caller dies | **Narrowed** to [a taker that is silent for 3 s](handing-over.md#what-is-left), of which nobody can know whether it has the tuple. If it returns the tuple later, reads may have missed it, and a row that was removed meanwhile comes back. |
| K11 | Bodies and leased work may run twice | **Follows.** The brief lets tasks run again, and a dead worker cannot be told from a slow one. One completion counts. |
| K12 | "Finished" ignores parked tasks and future timers; a chance of 2^-128 | **Follows.** Neither is enabled, and `await` counts the parked. The chance is the price of [hashed counts](finding-the-end.md). |
| K13 | `gather` and `takeAny` pass over a tuple in flight; unordered cases | **Follows.** The brief asks for some serial order, and `all` sees absence. [Emits to two bags](bugs/emit-order.md) are now ordered, but [a trigger that dozes](bugs/overflow-locks-out-inputs.md) is an eighth case without order. |
| K14 | `stale=ok` is old; pages may show different states | **Follows** from the caller's choice, and each page names its run. Reach pages [keep their stated bound](bugs/reach-pages-mix.md) on small heaps too. |
| K15 | A paused rule or full space stalls runs; a parked task stops lookups | **Follows.** Such a run is not finished, and such an index is not exact. [Only a trigger that could fire](bugs/paused-rule-blocks-parked.md) now counts, and errors [name ways out that work](bugs/known-H3.md). |
| K16 | The purity check misses state; long JDK calls; sampled memory | **Bug:** [a stack overflow can break a JDK class](bugs/overflow-breaks-class.md), and three attempts found no safe fix. The rest is narrowed: [more state is found](alike-on-every-node.md), and [streams and regular expressions stop](bugs/known-H1.md). No check of code can be both complete and exact. |
| K17 | A failed thread or sync ends a node; the account is an estimate; unread files | **Narrowed.** [Far more is charged](one-gate-on-growth.md), and stopping is the safe answer to a failed sync. Damage to an unread file still waits for the next start; a background check would find it sooner. **Bug** beside it: a full follower stops a majority (`full-follower-stops-writes`), and could be left to lag instead. |
| K18 | Tuples fit in memory; fixed partitions; keys follow from the trigger | **Only capacity and speed.** Past the quota writes are refused, and nothing is lost. The rule on keys is what lets tasks queue and never abort. |
| K19 | An upgrade stops everything | **A missing feature.** The brief does not ask for mixed releases. They refuse each other by name, and old data opens whole. |
| K20 | Two billion edges missed two limits | **Only speed.** Not run again. |
| K21 | Silent deaths, releases under load, grids, size limits | **Only speed and size.** A silent node takes time to tell from a slow one. The release's 20 s are [probably speed, but not profiled](stalls-around-faults.md). A cut of over 32 MiB still fails to load; a `Shape` in several rows would lift that. |
| K22 | An update recomputes whole cells | **Only speed.** It is one task for each level, and never the whole graph. |
| K23 | Watches and scans expire early; timers run late | **Fixed:** below a heap of 1.5 GiB, a watch [ended a 32nd of the heap behind](bugs/watch-ends-below-48-mib.md), though the readers had room. The rest follows from bounded memory, and gives no wrong data. Scans now [outlive restarts](bugs/page-expires-in-restart.md). |
| K24 | Half a surrogate pair; JavaScript's numbers; default fields | **Mended:** the half is [refused](bugs/known-L3.md), except in [a program not yet deployed again](bugs/old-rule-parks-on-half-a-pair.md). The JSON is exact, and the parser rounds. A new tuple of an older rule has no value to keep. |
| K25 | A backup lacks leases, watches, revisions and the replica count | **Narrowed.** [Replicas come back, and lost tiers are named](bugs/restore-lowers-replicas.md). Leases and watches belong to the lost cluster's clients. |
| K26 | `traffic -` applies rows before a bad one; a direct `Change`; a release drops traffic | **Narrowed.** What fits no edge is [saved by default](one-reading-of-an-edge.md). A live feed cannot know its later lines. A direct `Change` can still overtake; the doors' program could refuse one. |
| K27 | `stale=ok` waits for uncached rows; conditional tags, turns and zones | Zones are [mended](fewest-zones.md). The wait is [narrowed](bugs/stale-lookups-wait-beside-live-replica.md), mostly to rows that no live replica has. Conditional tags and the cost of turns are missing features. |
| K28 | One level of access; no revocation; only TCP's checksum | **Missing features** that the brief does not ask for. Plain frames stay on loopback, and TLS checks the others. Data is now [private to its owner](bugs/data-readable-by-all.md). |
| K29 | What the simulator and `chaos` cannot show | **A limit of the tests.** `chaos` runs sockets, files and threads, the outside check has HTTP and power cuts, and `NewLifeTest` loses a majority. Random storms still never lose two nodes for good. |
