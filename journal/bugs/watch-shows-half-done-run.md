# A watch reported values that no finished run had

**Found by** a model's check of runs.

**How it showed.** A move reached a total in two steps that cancel. Reads always gave 100, and the watch gave -400 and then 100.

**Cause.** An event was stored and given out as each tuple arrived, whether or not the space works in runs.

**Fix.** `HeldEvents` keeps one event for each row that the open run's tasks have stored. A newer value replaces it, and a value that no longer matches, or a removal, drops it.
The events are given out when the partition leaves the run. A stored mark beside each lets the next leader go on. Spaces without runs and bags are as they were.

Two released sentences conflict here: readers see only finished runs, and a watch reports each new value of a row. Every value that a client writes is therefore still an event, even if the same run replaces it.

A client can hear that a run has finished before a partition does. A poll that would get nothing while events are held therefore waits for the coordinator's word, through the question that later tiers ask for their writes.

**Cost.** The marks are a new stored form of level 6. Events come at the run's end. An empty poll during a run takes a round trip to partition 0, and fails while that is out of reach.
A watch ends if the rows that one run changes outgrow its room, where a quick reader could keep up before. Meridian and mirrors use no watches.

**Left.** Until `cluster finalize` the marks cannot be stored, and watches behave as in 0.5.0.
The poll's cost is an open bug: see `WatchesInRunsTest.knownIssueAnEmptyPollDuringARunNeedsPartitionZero`.
The other was mended later. A run holds at most one event for each row, so a watched table now adds three times its own size to the 48 MiB, within the node's room for readers.
To drop the fixed bound altogether would have let any slow reader of a bag fill a quarter of the heap on every replica.

**Test.** `WatchesInRunsTest`. In a space with runs, the serial replay now requires each row's value at the end of each run, not after each task.
At first it still allowed half-done values, and several events for a row in one run, as a second model found by reading it. In a cluster that begins finalized it now allows neither (`ArrivalsTest`).
With the holding of events switched off, that fails 2 of seeds 1 to 500, and 9 of seeds 501 to 700 with `--focus TIERS`. With it on they all pass. A cluster that is finalized in mid-storm is still judged the loose way.
