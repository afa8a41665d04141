# The fixes of 0.4.0, one line each

[The changelog](../CHANGELOG.md) groups these by promise, and [bugs](bugs) has each one's story.

## Fixed in the runtime

- A mirror stopped following, without a word, once a program left out one of its tables. A connected client could not mirror a table that a deploy had added.
- A keyed call that was repeated across a deploy could apply twice at a process that lacked the memory to load the earlier program.
- Only 1,000 parked tasks of a partition could be listed.
- A crowd of readers, or large tuples that had passed through many partitions, could end a small node. After a crowd, writes were `full` for some seconds.
- After `--accept-data-loss`, a node whose joining was lost deleted its replicas if another had joined since, and an emptied machine at a removed node's address could not join.
- A row that a stopped or cut-off taker gave back late undid a removal made meanwhile.
- Replicas showed one snapshot differently if a merge had memory enough on only some of them.
- Above eight nodes, a deploy that one of them could not load left the space held.
- A node that could not load a space's program answered HTTP requests with 400. It answers 503.
- After a change of its key function, a row that came back late was stranded at its old key, and so was a bag's tuple once it was retried.
- In a space whose runs lasted over 5 s, a large tuple could not be taken or leased over HTTP.
- A take could lose its tuple to an HTTP client that had hung up a moment before, if the node's thread was busy.
- Among more than 80 nodes, a cut that one node bridged stopped snapshots for minutes.
- A mirror's misses, and so `stale=ok` lookups, failed if the only running replica was a moment behind.
- A timer that a deploy added counted from the deploy. Tuples that an earlier release stored count from the upgrade at the earliest. A merged tuple that no rule is sure to consume takes 44 bytes more.
- Many small rows at each of many keys, rows that shrink, and scans beside new rows no longer hold more memory than they are charged.
- A deploy that gives a bag a merge reserves the room for its errors for the stored tuples, and is refused if they would fill a node.
- On a heap under 1.5 GiB, a watch ended once it was a 32nd of the heap behind, though its node had room.
- A write that a full partition refused ended as `Unknown`, or `outcome_unknown`, if it had first gone to a node that did not lead.
- A node ran out of memory as it caught up, if its partitions had outgrown it while it was away.
- A new space is refused if its empty partitions would leave no room for writes.
- A restore gave a space of five replicas three, and left out tiers in place, without a word. Backups now record the replicas.
- Over HTTPS, a take was made for a caller that had closed TLS but not yet TCP, and its tuple was lost.
- After `--accept-data-loss`, nodes that had been down could delete replicas of a healthy partition, or never rejoin their groups.
- Beside long tasks, a lease that was completed or renewed in time could be expired, if that was its caller's first change there.
- A rollback from tiers parked tasks of the open runs, and afterwards refused a lease's outputs to an earlier tier. It now waits up to 30 s for those runs.
- In runs, a split of the network could let tasks see a write without one that was acknowledged earlier. Writes now wait while a partition is missing from a run that has begun.
- `explain` said that a task was about to run while it waited for a deploy's pause.
- A watch could starve a partition whose answers came later than another's, until it ended.
- A mirror found no rows at a key that is a `short`, `byte` or `char`.
- A query's body, or a command's argument, that was not UTF-8 was taken for other text.
- The autoscaler waited ten minutes for a machine that had already joined at a dead node's address.
- A repair or a drain could overfill a node that had not yet reported its room, which then ran out of memory at every start.
- A move to a node whose disk filled never ended, and its partition refused writes.
- `cluster remove` could not end if a partition's last replica had missed a move or was empty. Status now says when a partition is lost, and a lost one holds up neither other moves nor the autoscaler.
- A drained node joined again at its next start; to use its machine again, empty its folder. The drain of a node whose disk hung did not end.
- On a disk filled to the last byte, `drop`, `pause` and `drain` hung, and `cluster can-stop` counted that node's replicas.
- A first node that came back on an old copy of its disk within seconds of a power cut, without `--join`, could lead alone.
- One full space kept every other space's replicas from being rebuilt on its nodes.
- `cluster autoscale` shrank a cluster below the five replicas that a space had asked for.
- A restore failed while any node was full, even one that it did not need to keep replicas in different zones and on different hosts.
- `cluster status` took 2 s longer for each hundred nodes that were silent.
- A take could spend its whole wait on a lost partition while others had matches.
- A cancelled take lost a tuple of over an eighth of a node's heap, or if its client was cut off for five minutes. During a deploy, it could hide its tuple from a new rule.
- A taken tuple went back too late, and could be missed or overwritten, if an HTTP reply broke off after 3 s or the take's commit took that long.
- A take that was refused or cancelled could lose its tuple during a deploy, change a merge's result, or let an `await` finish early.
- Many tasks with an input on another partition could hold their own for minutes, or end its nodes if they changed a large row in place.
- A task was parked that needed one row or tuple of a key on another partition, if that key held over 40 MiB.
- A deploy or pause that waits for a slow taker lets the old revision's rules go on.
- A deploy or pause stopped every partition's tasks while one lacked its majority, and a deploy's hold outlasted the control group.
- A program that the nodes could not load was saved, stopped HTTP calls on its space and could not be rolled back. After a restart the old one no longer ran.
- A space of thousands of partitions hung the cluster as it was created. Earlier programs' jars filled the heap.
- `--accept-data-loss` on a one-node cluster that was growing left groups without a leader.
- A task is stopped inside regular expressions, streams, powers and method references, and before it makes a huge array of arrays. It cannot catch a limit on its outputs.
- An array of `short`, `char` or objects was counted at twice its size, so a task that fitted could be parked.
- Tasks and queries that hoard memory together no longer end a node, and none is parked for memory that others took.
- A rule that holds every worker stops neither other spaces nor `drop`. A node that fails with a full heap logs the trace.
- Leases, keyed calls, parked tasks, traces, watches, tasks that wait on many keys or for room, and small writes that wait for a run could end nodes, some again at each restart. They now [wait or are refused](../docs/internals/overload.md#memory).
- The errors of a full space that works in runs advised takes, which wait for the stalled run. They name the ways out that work.
- A partition went silent for up to 64 long tasks if quick ones came just before, and returned any number of expired leases in one step.
- Tasks that wait for inputs fire also when their keys are too many to index.
- A deploy that gave a large bag a rule ended every node. It is refused if the tasks cannot fit.
- A merge that compares its tuples, and keeps an older writer's arrival, no longer gives it the other's added field. The arrival is parked.
- Rows that removals had left scattered, and thousands of partitions, held memory that was not counted. A space with more partitions than its nodes can hold is refused.
- A query on a very large key ended nodes. It now reads keys of any size, in pages, and one that runs again is charged once.
- A deploy that gave a large bag a merge, or took it away, could end nodes, also after a restart.
- A backup of a space past its quota, or with a tuple of over an eighth of the heap, could not be restored on the same nodes.
- A dropped or moved replica stayed in the heap for up to an hour.
- A task could take a tuple from behind a parked one, in an `inOrder()` bag on another partition that is read with `all`.
- Many large takes, listings of parked tasks, explanations and pipelined requests no longer end a node. A take over HTTP may bring fewer tuples.
- Timers and later stages keep no memory for tuples that were consumed or merged. A merged tuple fires at its present priority.
- Takes under idempotency keys could use up a full disk, after which the space could be neither read nor dropped.
- Takes under idempotency keys over HTTP could end a node, which kept their tuples for 30 s after answering.
- A deploy that is refused leaves the number of replicas as it was.
- A parallel stream from `StreamSupport` lost a task's outputs, and strings with half a surrogate pair became one key.
- A key that followed the order of a `HashMap` or `HashSet` could differ between nodes, and one row become several. Deploy the program again to get one order everywhere.
- A deploy skipped its check of stored keys if the command could not load the present program.
- A program that `deploy` accepted could fail to load on nodes with another locale or a small heap, or compute otherwise than plain Java.
- A key function that walks a set put equal tuples at different keys. Matches missed fields with their own accessor and arrays with NaN, and threw for records in collections.
- `deploy` refused `ZonedDateTime::toInstant`, `ZoneRules`, `StringBuffer` and `BitSet.nextSetBit` on a lookup table.
- A rule that overflowed its stack in the first use of a JDK class that it names broke that class for the node.
- A rule that overflows its stack no longer spoils the next key that its thread computes.
- After an upgrade: an arrival is parked if its merge would erase an added field that it left out, or give it to the wrong tuple; a row that a stricter record refuses is reported, not hidden; a watch with
  an unreadable event expires; rows that were packed can be changed in place; and a client's copy of an enum is matched by name.
- A scan, count, query, mirror or backup could show a change without one that had been acknowledged before it. Writes now wait while a snapshot or a run begins.
- A snapshot of a free-running space could fold a merged bag's tuples in another order than the space did.
- A keyed `read` or `take` of a merged bag could miss tuples that were on their way. It now costs a snapshot, and needs every partition; keep a counter that you read often in a table.
- A waiting take was up to 5 s late for a tuple that a discard had freed.
- Tasks that a hot key kept waking in vain could starve a younger task at their key, or a client's write at another.
- Arrivals that a merge had parked lost their order in a restore, a retry or a change of the bag, and a retry showed them to watches twice.
- A paused rule kept a space from finishing for tuples that were parked, leased, not due or refused by its `when`.
- A failover or a backup lost the time for which a timer's rule had been paused.
- A long task made the timers and leases of its batch end early, and completions that waited behind it late.
- One partition's emits to different bags at one key could fire in reverse.
- During a deploy, an old rule no longer erases an added field that a new client has written, and a failover no longer stops nodes that lack an added type.
- A running node that catches up no longer exits, whether its rows were changed in place or its heap is nearly full.
- A data folder that its node has left, or a clone of a running node, can no longer count in a majority and lose saved data.
- A copy of the first node from when it was alone leads nothing once any member has answered it, and cannot overwrite the cluster's map.
- A node that is still a group's only voter refuses a damaged log, also while its cluster grows.
- A node stops if it reads back a damaged `shelved-` jar, and its next start repairs the file.
- After `cluster remove --accept-data-loss`, a new space can no longer be given an old one's id and rows, and removed nodes that return cannot take the cluster over.
- After `--accept-data-loss`, no id, revision or version of the lost map is used again, a node that was down takes the new map, and a watch expires instead of skipping tuples.
- After `--accept-data-loss`, a running mirror or Meridian service could keep lost rows and miss later writes.
- A group that is down to one voter replaces a dead newcomer, so `cluster remove` ends although a further node is dead.
- A local cluster's autoscaler no longer waits for a node that is frozen or cannot start.
- After `--accept-data-loss`, a task that was under way in a space in runs could undo a later write.
- After `--accept-data-loss`, rules lost the outputs of later writes, and the space could never again be scanned, awaited or backed up.
- A reboot while a cluster was shrinking to one node could leave partitions without a leader for good.
- A node starts though `/dev/shm` is full. A backup no longer needs the control group.
- A lone node started with `--accept-data-loss` leads a partition, or the control group, whose checkpoint was lost.
- After a power cut, an empty machine with `--id` can replace a lost one at a new address.
- A task with two indexed inputs at its key, or one that waits for `gather` to find less, could sleep although it was enabled, while `await` said finished.
- A node of another cluster at a member's address no longer serves this cluster's calls. After a
  [rebuild from backups](../docs/operations.md#when-a-cluster-is-lost), old connections, mirrors, cursors and Meridian services fail, where they gave wrong answers; restart them.
- `cluster remove` asks for `--accept-data-loss` when a lost node may have been promoted unseen, keeps a local node's folder, refuses a running node
  of another release, spares a successor under the same id, and goes on past partitions that have no survivor. The cluster finishes an interrupted removal, and `drain --cancel` no longer undoes one.
- `drop` waits for cut-off nodes even if they are drained, and does not wait for two of five replicas.
- `cluster can-stop`, `healthy` and `/ready` no longer count a replica whose disk has hung, or that is over two seconds behind.
- `cluster scale` counts the cluster's members, a cancelled drain stays cancelled, and `cluster down` finds nodes whose pid files are lost.
- The autoscaler places one order at a time, and does not release a machine that is in use again.
- A node with both `--create` and `--join` joins, and never starts a second cluster.

## Fixed in the clients and commands

- One row that a client's record refuses failed a mirror's reads of the keys that were fetched with it.
- A new mirror of a free-running space began with a view of any age, which after a restart could not be read.
- Watch polls, awaits and Meridian's lookups kept their places after their callers had hung up, and others got 429.
- `retryAll` passed over the tasks of types that the caller's own copy of the program lacks.
- `cluster scale` deleted the folder of a node whose joining was lost with the control group.
- Retrying all parked tasks of a full partition could end its nodes.
- During a deploy, a match on an added field waits for the upgrade, where it was refused as invalid.
- A take, read or poll outlasts an outage for its whole wait. `--timeout` also covers connecting.
- A local cluster that has run with credentials refuses to start without them. `credentials` completes a half-made folder.
- A mirror whose listener throws ends with that cause. A watch is not ended for another's lag. `tasks_total` does not fall when a rule goes.
- A node starts though its JVM prints a warning. `examples/worker.py` goes round a node that hangs.
- Retrying or discarding all parked tasks said `Refused` where only some partitions had refused. It now says `Unknown`.
- JSON that would be stored as another value is refused: a byte over 127, a float that overflows or would become zero, a leap second, a bare value for a record, and a query that is not UTF-8.
  Every record is written by its fields, and a query's answer names its case with `"@type"`.
- `write` stores nothing if any tuple of its input would be refused. A field that a command names twice is refused.
- One client's writes keep their order and their content across an upgrade, and one that ended as unknown cannot overwrite a later one.
- A write ends within its own timeout while another waits for the same partition.
- After a deploy, Java clients and HTTP nodes that missed it no longer run the replaced query, leave out an added field, or give 404 for a space that was made again.
- A take that is cancelled, refused or interrupted, or ends as `Unknown`, leaves its tuple as it was. It could lose a row, bring back a removed one,
  or reset a tuple's place, timer and `deliveries`. Each take without a key now costs one more small entry, after its reply.
- `close()`, a node's `SIGTERM`, a signal to `blackboard take`, a hang-up, and a reply that is too large or too deep no longer lose taken tuples.
  `close()` may wait up to 5 s for that.
- Tuples that do not fit an HTTP take's reply, or that a slow reader of `blackboard take` has not reached, go back at once; rows could be lost.
  Nor are tuples lost to a slow reader of a stopping node, or to a client that pipelined hundreds of takes and hung up.
- A take, lease or new watch by a field finds its matches after a deploy changes the key, and such a `remove` is refused where it did nothing.
- The key of a take that found nothing is forgotten like any other.
- A keyed write over HTTP or with `--once` gets its first reply after a deploy whose constructor changes or refuses its values. So does a completion whose outputs it refuses.
- A keyed take that waited for minutes for a lost reply was forgotten early, so its repeat took a second tuple.
- A take or a lease passes over tuples that its record cannot hold, on any partition, and waits for one that fits.
- A keyed call applies once also if it lay in a paused node or Meridian service, if its repeat is retried past the eleventh minute,
  or if a deploy has changed its key or `@Packed` meanwhile. A paused server refuses old changes without a key too.
- A keyed write that failed in one outage, and succeeded after a deploy in a second, applied again after a rollback.
- A different call under a used key is refused also while the partition that remembers the key is busy or lost. That costs a keyed call one more commit; in runs it waits for that partition.
- A quiet space forgets old keys, and frees their replies and unread watches. It could stay `full` for good.
- A keyed write applies once also if its first attempt was held up across a deploy that moved it, or was made by an earlier release.
- A repeated keyed removal, or `complete`, gets its first result after a deploy that changed its key or its outputs.
- `POST /rollback` heeds its `Idempotency-Key`; a repeat brought the bad program back.
- A watch by the key field ends if a deploy changes the key, where it went silent.
- A batch of completions with an output that is not allowed is refused whole, and names the lease. A lease may last over a year.
- `Match.at(null)` throws, where it matched every key.
- Every command fails if its output is closed or full.
- A backup of a space that works in runs is exactly its run, with every write acknowledged before it began. It could lose a completed lease
  together with its outputs, and hold a later write without an earlier one.
- `backup`, and the renewal of a certificate, replace the file behind a link and not the link. `backup` refuses a pipe or a device, which it used to replace.
- A command given a stopped cluster's folder no longer acts on another cluster that has its ports.

## Fixed in Meridian

- A service that started while a partition lacked its majority did not fill its cache until the majority was back.
- A release carries over a live weight that equals the old loaded one, no longer undoes a `reset`, and closes no road for a row that closed nothing.
- A release saves all its leftovers by default, with closed added edges and the weights beneath closures. It erases no earlier ones, and makes up for a loader that stopped after its switch.
- Of two releases, the one that started later wins. A loader that was held up neither takes a first load back nor discards a later map's tasks.
- A release and a resumed load heed `--replicas`. A map that is released without its file stays a map.
- A release changes replicas, tiers and rules only after its switch, and what an overtaken one built is always deleted. A later release without a file reads again where it was refused.
- A loader that is frozen through a later release writes nothing when it wakes. It could set the replicas or, as cell numbers went round, delete the served map.
- A release counts the bytes that it sends, where it could fill a small node between two looks and stop the served map's traffic.
- A space that is past its quota can still delete a map, where the deletion stalled its runs.
- A speeds row that a comma has split under a header is refused, and two stray quotes hide no row with a malformed id.
- A slow request that adds edges is no longer refused as busy only because others added some. `load` counts only the served map's origins.
- A service bounds all lookups that wait for rows, which could fill a small heap.
- A first load never resumes another graph's, and does not end well while tasks are parked.
- `open` lifts a closure from 0.2.0. The list of traffic has closed added edges; it, the roads and the origins get 503 while a task is parked.
- A repeated request gets its first reply when the room for added edges is used up, and so do speeds that were first sent to 0.2.0.
- A busy regional service no longer answers 500.
- New edges and origins are judged by the nodes' room, in place of a count of edges: what fits is taken, and what might stall its run gets 413. Many sets in one cell, or many far edges in one run, no longer fail a task.
- Tables, origins and searches in a large open cell no longer end a service, nor does load on a small heap, whose cache is cut to fit. The pages of a reach set share a run on any heap.
- A stray quote in a CSV file is refused with its line, where it dropped the rows after it or stalled a feed. A first name may hold another separator, and `50,000` is a speed.
- An origin's name keeps its no-break spaces; one that was defined earlier still has plain spaces for them. A feed whose lines end in a bare CR is no longer a row behind.
- Destination-only roads carry no through traffic to positions, or behind a restricted ferry. A position on a one-way road into a zone has its routes.
- `foot=no` leaves a ferry open, a barrier's `width` counts, and `motor_vehicle:lanes` outranks `access`. An added segment does not lead past a barrier.
- A release of a map with large zones failed if they had traffic. Open roads with a one-way road to the main network have zones of their own.
- A segment added in or beside a zone opened it to through traffic, also behind another zone or by way of an island. A weight limit such as `10,000 lbs` closed its road.
- A part of a map with only one-way roads and zones had no route for trips that a zone leads back along it.
- At an extract's border, an `only_*` restriction still holds, and a cut ferry does not take its whole `duration`.
- A download that ends in `<error>`, a PBF block that fails its checksum and a damaged later member of a gzip file are refused.
- An open road does not take the speed of a restricted one over the same nodes.
