# Where the documents of 0.5.0 disagreed

A model that listed the promises of 0.5.0 found 22 places where two documents said different things. Where one promised more than the product did, the product had to change. "Open" means that it has not, and that the [known issues](../docs/known-issues.md) have a row.

| About | Settled by |
|---|---|
| Roads and transit, or one car without timetables | The README's limits say so. |
| 600 machines, or 99 | A new line in the README's limits. |
| Matching templates, or one trigger and five keyed inputs | The README's limits say so. |
| An update touches a few thousand vertices | The page on performance now says that no such bound is kept. Open. |
| Scaling by itself, or a fixed count of partitions | Both hold: `cluster autoscale` changes the nodes, and the README says that partitions are fixed. |
| Finished when no rule can fire, or only for earlier writes | The README's sentence. No report can cover a write that arrives while it travels. |
| A partition that lost most disks waits, or sometimes not | [The product](a-verdict-that-lasts.md), but for old copies that equal disks after a power cut. |
| A majority serves, or waits for all three after a power cut | The sentence. The rebooted replica cannot prove that its folder is the latest. |
| Services together keep added edges within a run's room | Open. |
| A repair cannot be discarded, or can under 0.4.0 | The product: nodes check, and 0.4.0's processes are refused. |
| `stale=ok` goes on, or hangs between regions | Open. |
| The fastest route, or the fewest zones | The sentence: the fastest that a car may drive. |
| An older client keeps working, but not its queries | [The product](bugs/query-refuses-other-revisions-records.md). |
| A scan's snapshot lasts a minute, or expires in a roll | [The product, in part](bugs/page-expires-in-restart.md). Open. |
| Takes go on at the quota, but not in a full run | Open. |
| A client's writes keep their order, but not keyed ones | The sentence, which now names the exception where the promise stands. Ordering them was not tried. |
| Which calls take idempotency keys | The sentences. All three doors take them for leases too. |
| A sixth of the heap for a task, a quarter for an array | The sentence. The first is sampled, and the second is checked beforehand. |
| A slow node leads nothing | The sentence. |
| Loaded maps keep working, or get `reload_map` | It holds for the roll from 0.5.0. For maps of 0.4.0 it is open. |
| What a new Kafka group rereads | [The product](bugs/restored-map-repeats-kafka-rows.md): a restored reader keeps its group. |
| Three or five replicas, or four, or two | The page on sizing says that an unfit node leaves one fewer. |
