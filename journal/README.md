# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and what went
wrong. The figures are those of the time; [performance.md](../docs/performance.md) has the current ones.

## Programs

- [Calls and replies name a revision](naming-the-revision.md)
- [What deploy checks, and how](checking-programs.md)
- [Stopping a rule that loops](stopping-a-looping-rule.md)
- [Whose memory is it?](whose-memory.md)
- [One codec for tuples, messages and disk records](record-codec.md)
- [Records that grow, and refusals with codes](records-that-grow.md)
- [Times, decimals, ids, sets and maps as fields](field-types.md)
- [One shape of JSON for each type](one-shape-of-json.md)
- [In CSV, a line that reads as a row is a row](a-line-is-a-row.md)
- [The triggers at a key fire oldest first](order-at-a-key.md)
- [Work follows the change, not the crowd](following-the-change.md)
- [Judging a changed key on the stored tuples](judging-keys-on-stored-tuples.md)
- [A program computes alike on every node](alike-on-every-node.md)
- [Timers that are due together fire in the order of their times](timers-that-are-due-together.md)
- [A made-up tuple that is refused proves nothing](what-a-probe-proves.md)
- [A layout's types are compared as trees, and a program settles what a text cannot](kinds-in-layouts.md)
- [No record outlives the program that made it](records-made-from-text.md)
- [Timers at an instant](timers-at-an-instant.md)
- [Rows that expire](rows-that-expire.md)
- [An expiry's turn](an-expirys-turn.md)
- [A pause only delays](a-pause-only-delays.md)
- [A deploy without a hold](a-deploy-without-a-hold.md)
- [Secondary indexes](secondary-indexes.md)
- [Nested records gain fields](nested-records-grow.md)
- [Seeing why a rule failed](debugging-rules.md)
- [Guarding rolled-back tasks](guarding-rolled-back-tasks.md)
- [Guarding constants by their types](guarding-constants.md)

## Partitions

- [A log entry is the difference between two frozen states](entries-are-differences.md)
- [Patching large rows by the amounts added to them](patching-rows.md)
- [Tasks with keys on several partitions reserve them in rounds](reserving-in-rounds.md)
- [A completion announces its outputs](announcing-outputs.md)
- [The node that will hold bytes charges them first](the-holder-charges.md)
- [Sweeping postponed tasks](sweeping-postponed-tasks.md)
- [A round returns every change, not its net effect](returning-lent-rows.md)
- [A partition slows its rhythm as its fan-out grows](pacing-by-fan-out.md)
- [What a tiny task costs, and where relay and hot stop](cost-of-a-tiny-task.md)
- [Writes that share an entry](writes-that-share-an-entry.md)
- [A leader's modes, and what holds up a version](the-leaders-modes.md)
- [A journal of patches](a-journal-of-patches.md)
- [Patches in columns](patches-in-columns.md)
- [Half the bytes for an update](half-the-bytes.md)
- [Small calls since 0.6.0](small-calls-since-0.6.md)
- [Lines that repeat](lines-that-repeat.md)
- [What is left of an update's cost, and of a hot task's](after-the-journal.md)

## Runs and versions

- [The end of a run is found with hashed channel counts](finding-the-end.md)
- [Snapshots: the state on leaving a version, plus late chunks](snapshots-without-stopping.md)
- [A cut waits for every partition](a-cut-waits-for-all.md)
- [Progress as a protocol of its own, and a version's count of parked tasks](what-a-version-says-of-itself.md)
- [Letting runs overlap](runs-in-tiers.md)
- [What a stage waits for](what-a-stage-waits-for.md)
- [Letting a partition start when its own senders are done](working-ahead.md)
- [A shorter chain](a-shorter-chain.md)
- [Announcing a run as it ends](announcing-a-run-as-it-ends.md)
- [Moving a served space to tiers](gaining-tiers.md)
- [Paced runs](paced-runs.md)
- [The order of writes](the-order-of-writes.md)
- [A run has one time](a-run-has-one-time.md)

## Replication and failover

- [Writing our own Raft](our-own-raft.md)
- [Replicas that may have forgotten](the-restart-rule.md)
- [One seat, many folders](one-seat-many-folders.md)
- [An upgrade that can turn back](turning-back.md)
- [A command states its wish once](a-command-states-its-wish-once.md)
- [What "current" means](what-current-means.md)
- [One log for all groups, and a witness outside it](one-log-and-a-witness.md)
- [A file says how far the log was synced](damage-or-a-torn-tail.md)
- [Running partitions beside one loop thread](machines-as-actors.md)
- [A lone hop is a sync and its wake-ups](a-lone-hop.md)
- [Noticing failure without heartbeats in every group](liveness-by-pairs-of-nodes.md)
- [Noticing a silent node in a quarter of a second](a-quarter-of-a-second.md)
- [Moving work off a node that limps](a-node-that-limps.md)
- [Leads and patience follow a machine's real speed](a-machines-real-speed.md)
- [Leads that pile up](leads-that-pile-up.md)
- [Leads that move by what they gain](leads-by-expected-time.md)
- [Replicas that flee from robbed machines](replicas-that-flee.md)
- [Followers that practise](followers-that-practise.md)
- [A partial cut: detours for posts and calls](round-a-cut-link.md)
- [Shortcuts past relays](shortcuts-past-relays.md)
- [Quiet links](quiet-links.md)
- [A link is up only while it delivers](a-link-must-deliver.md)
- [A new life for a space whose partition has gone back](a-new-life.md)
- [A leap past the lost map](a-leap-past-the-lost-map.md)
- [What a start may trust after a failed sync](after-a-failed-sync.md)
- [An unfit node is a dead node](an-unfit-node-is-dead.md)
- [Proving that a folder is the latest](proving-a-clean-stop.md)
- [When most of a group's disks are emptied](emptied-disks.md)
- [Five replicas from 50 hosts on](five-replicas-by-default.md)
- [The fault table, and the cures that failed and worked](the-fault-table.md)
- [A verdict on a folder that outlasts the start](a-verdict-that-lasts.md)
- [Telling an old copy from a reboot](telling-an-old-copy.md)
- [Three stalls of the fault table](three-stalls.md)

## Memory and overload

- [Admission by delay](admission-by-delay.md)
- [A wait keeps its goal](a-wait-keeps-its-goal.md)
- [Room for live spaces](room-for-live-spaces.md)
- [A line of lookups](a-line-of-lookups.md)
- [One account of bytes, and back-pressure on rules](memory-account.md)
- [Merges that span several entries](owed-merges.md)
- [Room for loans](room-for-loans.md)
- [One gate on growth, and a bound on what tasks hold](one-gate-on-growth.md)
- [Bounding what readers take](bounding-readers.md)
- [Room before a reply](room-before-a-reply.md)
- [An image starts a new lineage of stores](an-image-starts-a-lineage.md)
- [A flood of connections](a-flood-of-connections.md)
- [Three ways in which a node wrongly stayed full](a-full-heap-that-was-not.md)
- [Flat memory and disk, and a node that comes back](flat-memory-and-disk.md)
- [Which JVM a node gets](jvm-flags.md)
- [Counting what old states hold](counting-old-states.md)
- [Measuring what a request takes](measuring-what-a-request-takes.md)

## Clusters

- [Every call names its cluster](naming-the-cluster.md)
- [The control group says where; each group's leader does the moving](moves-belong-to-the-group.md)
- [A member is an id and the version that admitted it](who-is-a-member.md)
- [Placing by size, without fighting the other balances](placing-by-size.md)
- [What the loss of two machines stops](two-machines-lost.md)
- [Why a joining node slowed everything, and it was not the disk](a-node-that-joins.md)
- [What broke on the way to 1,000 nodes](a-thousand-nodes.md)
- [What broke on thirty machines, and why Meridian gained nothing from 64](thirty-machines.md)
- [Meridian on 4, 16 and 64 machines: twice a step, not three times](meridian-on-many-machines.md)
- [Fewer packets for small machines](small-machines.md)
- [Four times the machines](four-times-the-machines.md)
- [Sixteen small nodes](sixteen-small-nodes.md)
- [Who goes first](who-goes-first.md)
- [A door's first answer](a-doors-first-answer.md)
- [Doors that take all traffic](doors.md)
- [A layout for each graph](a-layout-for-each-graph.md)
- [Rolling upgrades from a release that knows nothing of them](rolling-upgrades.md)
- [Status names bad links and stalled runs](status-tells-the-truth.md)
- [Named tokens](named-tokens.md)
- [What a revocation can reach](limits-of-a-revocation.md)
- [Reloading certificates](reloading-certificates.md)
- [A thousand nodes under churn](a-thousand-nodes-under-churn.md)
- [A thousand nodes at full load](a-thousand-nodes-at-full-load.md)
- [Repairs before balance](repairs-before-balance.md)
- [Nodes that all start alike](creating-a-cluster.md)
- [What to measure for alerts](alerts.md)
- [Level 6, and the end of 0.4.0's processes](opening-level-6.md)
- [The floor at level 7](the-floor-at-7.md)
- [Asking for a name](asking-for-a-name.md)

## Clients

- [Retrying calls safely, in order, without piling up](retrying-calls-safely.md)
- [Takes and leases that lose nothing](takes-that-lose-nothing.md)
- [Handing a taken tuple over, or putting it back as it was](handing-over.md)
- [Tuples in doubt](tuples-in-doubt.md)
- [Late returns](late-returns.md)
- [Untangling the client and `program`](untangling-the-client.md)
- [Repeats and stale requests](repeats-and-stale-requests.md)
- [A key without its home](a-key-without-its-home.md)
- [Searching by a field without holding up tasks](searching-by-field.md)
- [A restore that is whole or absent](restoring-whole.md)
- [Continuous backup from the differences between versions](continuous-backup.md)
- [A standby is a restore that keeps reading](warm-standby.md)
- [A standby with an identity](a-standby-with-an-identity.md)
- [Dating states](dating-states.md)
- [Pruning a target](pruning-a-target.md)
- [Repartitioning: a seal, a last version and an heir](repartitioning.md), which was left out of 0.7.0, and whose code is gone
- [Reading large rows in nanoseconds, at one version](mirroring-tables.md)
- [Pushing changes to mirrors](pushing-changes.md)
- [A mirror that is behind must not do more work](catching-up.md)
- [Why a command takes a third of a second](starting-a-command.md)
- [Calls that arrive late](calls-that-arrive-late.md)
- [Storing a keyed write's plan](storing-a-writes-plan.md)
- [Leases that keep the order at a key](leases-in-order.md)
- [Retries of leased tuples](retries-of-leases.md)
- [A topic becomes tuples exactly once](topic-to-tuples.md)
- [A bag becomes a topic exactly once](bag-to-topic.md)
- [Following a topic without going back](following-a-topic.md)
- [Callers that have left](callers-that-have-left.md)
- [A reader of Kafka goes on only in the same log](the-same-log.md)
- [No single broker is believed](a-census-of-brokers.md)
- [A Kafka request of Meridian's is one task](a-kafka-request-is-one-task.md)
- [Checks at every door](checks-at-every-door.md)

## Meridian's index and maps

- [A task per vertex, or per cell](task-per-vertex-or-per-cell.md)
- [A contraction hierarchy, computed cell by cell, in place of an overlay](hierarchy-or-overlay.md)
- [Cutting 17 million vertices in under a minute](finding-cuts.md)
- [An index that absorbs new edges, and heals](healing-the-index.md)
- [Pricing growth and searches in bytes](pricing-in-bytes.md)
- [The graph that a car sees](the-graph-a-car-sees.md)
- [Zones behind zones](zones-behind-zones.md)
- [Phases by area](phases-by-area.md)
- [Releasing a map without a pause](releasing-a-map.md)
- [A switch through gates](a-switch-through-gates.md)
- [A paced upload](a-paced-upload.md)
- [An index that cannot be trusted](an-index-that-cannot-be-trusted.md)
- [One reading of an edge, and leftovers that outlive their loader](one-reading-of-an-edge.md)
- [Loading a graph that nobody holds](loading-in-regions.md)
- [Two billion edges](two-billion-edges.md)
- [The chain of top cells](the-chain-of-top-cells.md)
- [Services that hold one region](regional-services.md)
- [Positions that stay put](positions-that-stay-put.md)
- [A map's identity](a-maps-identity.md)
- [The fewest zones](fewest-zones.md)
- [Expiry and incidents](expiry-and-incidents.md)
- [Streets beside the index](streets-beside-the-index.md)
- [Speaking OSRM](speaking-osrm.md)
- [Drawing isochrones](drawing-isochrones.md)
- [A map in columns](a-map-in-columns.md)
- [Two billion edges within every limit](two-billion-edges-within-limits.md)
- [Where the time goes](where-the-time-goes.md)
- [Wide cells in tiles](wide-cells-in-tiles.md)
- [A task in parts](a-task-in-parts.md)
- [Following the top](following-the-top.md)
- [Following only some partitions](following-some-partitions.md)
- [What a lookup still costs](what-a-lookup-still-costs.md)
- [The main job on a full machine](a-full-machine.md)
- [Rows on demand](rows-on-demand.md)
- [The cost of directions](the-cost-of-directions.md)
- [Fresh without a run](fresh-without-a-run.md)
- [Slow and new services](slow-and-new-services.md)
- [A task that knows it is late](a-task-that-knows-it-is-late.md)
- [Vertices that do not exist](phantom-vertices.md)
- [A release carries what was said](a-release-carries-what-was-said.md)
- [One walk through the stops](one-walk-through-the-stops.md)
- [Directions that a driver can follow](directions-that-can-be-followed.md)
- [Turning round](turning-round.md)
- [Timetables: reports as rows, and a search in the service](timetables.md)
- [Profiles: a space for each, and one feed for those that drive](profiles.md)
- [Traffic belongs to roads](traffic-belongs-to-roads.md)
- [Reading a tag once](reading-a-tag-once.md)
- [Staying seated](staying-seated.md)
- [Live reports](live-reports.md)
- [A family of spaces](a-family-of-spaces.md)
- [A lost region must cost only its own lookups](lost-region.md)
- [One account for a service](one-account-for-a-service.md)

## Meridian's speed

- [What limited the main job, one thing after another](main-job-bottlenecks.md)
- [Full load from the first second](the-first-minute.md)
- [The cost of a lookup](the-cost-of-a-lookup.md)
- [Lookups near the roofline](lookups-near-the-roofline.md)
- [The path of an acknowledgement](the-path-of-an-acknowledgement.md)
- [A service on 32 cores](a-service-on-32-cores.md)
- [The cost of an update](the-cost-of-an-update.md)
- [Repairs in a square](repairs-in-a-square.md)
- [Rarer checkpoints, and the second sync](rarer-checkpoints.md)
- [Checkpoints in step with the log](checkpoints-in-step.md)
- [The rows of an update](rows-of-an-update.md)
- [The main job at 0.7](the-main-job-at-0.7.md)
- [What an update still costs](what-an-update-still-costs.md)
- [The service's tail and cost](the-services-tail-and-cost.md)
- [The cost of a position](the-cost-of-a-position.md)
- [Tables by cell](tables-by-cell.md)
- [Whole dumps](dumps.md)
- [Storms: a hub's shutdown, and surges](storms.md)
- [Spikes in freshness](spikes-in-freshness.md)
- [What a search waits for](what-a-search-waits-for.md)
- [Sharing the cores](sharing-the-cores.md)

## Measuring

- [The baseline](baseline.md)
- [How the main job is measured](measuring-the-main-job.md)
- [The figures of 0.3.0, beside those of 0.2.0](figures-of-0.3.0.md)
- [The figures before the release of 0.5.0](figures-before-0.5.0.md)
- [Figures of 0.5.0](figures-of-0.5.0.md)
- [A generated country that does not flatter the index](generated-roads.md)
- [A cheaper driver](a-cheaper-driver.md)
- [What correctness cost the main job](the-cost-of-correctness.md)
- [What the fixes after 0.5.0 cost the main job](cost-of-the-fixes.md)

## Checking

- [Leads that nobody has shown yet](leads.md)
- [One simulator for the real nodes, and checkers that also judge real processes](the-simulator.md)
- [What the simulator and the chaos runs found](what-the-simulator-found.md)
- [Simulating the places where two features meet](where-features-meet.md)
- [Tests that pass on a fast machine and on a slow one](tests-that-pass-every-time.md)
- [Tests that excused too much](narrower-excuses.md)
- [Fault tests that changed after 0.5.0](tests-that-changed.md)
- [The simulator's blind spots](blind-spots.md)
- [The last check of 0.4.0](last-check-of-0.4.md)
- [The last check of 0.5.0](last-check-of-0.5.md)
- [The last check of 0.6.0](last-check-of-0.6.md)
- [The last check of 0.7.0](last-check-of-0.7.md)
- [Trying 0.7.0 from outside](trying-0.7-from-outside.md)
- [The testers of 0.8.0](testers-of-0.8.md)
- [Rehearsing the last check](rehearsing-the-last-check.md)
- [Scripts that gave no verdict](retired-scripts.md)
- [A check from outside](outside-check.md)
- [The outside check of 0.3.0](outside-check-of-0.3.md)
- [What the outside check lacked](outside-check-additions.md)
- [Trying the product as a new user](as-a-new-user.md)
- [Reading the code against what it relies on, and feeding it nonsense](reading-against-the-documentation.md)
- [Reviewing the whole tree, and the changes of 0.2.0](reviewing-the-whole-tree.md)
- [Five old stalls, traced for faults of logic](stalls-around-faults.md)
- [Reading the fixes against each other](reading-the-fixes.md)
- [Reading 0.3.0's features against each other](reading-0.3.md)
- [Where the documents of 0.3.0 disagreed](contradictions.md)
- [Promises that were weakened](weaker-promises.md)
- [Where the documents of 0.5.0 disagreed](contradictions-of-0.5.md)
- [What became of the doubts in 0.3.0's own records](the-earlier-records.md)
- [What became of the caveats of 0.3.0](caveats.md)
- [Six failed seeds of 0.5.0](six-failed-seeds.md)
- [The scripted tests on other seeds](scripted-tests-on-other-seeds.md)

## Bugs

- [One file for each bug](bugs): who found it, how it showed, its cause, its fix and its test
- [Bounds](bounds): what no fix can end, and [a second reading](bounds/a-second-reading.md) of six
- [Open bugs and untried leads](open-bugs.md)
- [The fixes of 0.4.0, one line each](fixes-of-0.4.0.md)

## The source tree

- [One floor, and a legacy module below it](one-floor.md)
- [A tree that shows the system](a-tree-that-shows-the-system.md)
- [Splitting the flat packages](splitting-the-packages.md)
- [Keeping the tools out of the product](tools-apart.md)
- [The manual](the-manual.md)
