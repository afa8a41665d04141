# Two new merges counted on the same room, and neither space served anybody

**Found by** the author of [the trial of a new merge](failing-merge-blocks-takes.md), a model, in what that fix left.

**How it showed.** On a node of 64 MB, two spaces of 220,000 tuples gained a failing merge at once. Both deploys were saved, and takes in both got 503.
A look for its kind showed that one deploy could do it alone, with a failing merge and a new rule whose tasks filled the reserve.

**Cause.** The deploy asked each node how much was free, and nothing kept that free. It also checked the merge and the tasks apart.

**Fix.** The deploy sends each node `Reserve`, with each partition's growth by the merge and by new tasks. The node checks and charges in one step. A replica's `Footprint`
keeps the part that it has not yet grown into, and its allowance includes that size whatever else fills the node. It gives the rest back once it runs a later revision than the hold
and is not regrouping. Every hold ends in a revision, also that of a deploy which is refused or dies, so no timer is needed.

**Cost.** Two deploys that race may both be refused, each by another node. A merge that grows a partition by over 64 KiB must fit, with new tasks, outside the reserve.
While a refused deploy unwinds, the nodes that had room hold it for a moment. Connections have one more request and reply.

**Still open.** A reservation is not stored, and a node that is down makes none. If such a node is filled meanwhile, or a merge makes far more than in its trial, the partition
waits and serves nobody until there is room.

**Test.** `FullSpaceTest.ofTwoNewMergesThatFitOnlyAloneOneIsRefusedAndBothSpacesGiveTuplesUp` and `aNewMergesErrorsMustFitBesideTheTasksOfANewRule` failed without the fix.

**On the way.** A reservation in the partition's log would last, but two leaders on different nodes could each grant the same room of a third. Leaving the last arrivals unmerged and unparked
needs no room, but hides their failure, and gives a merged bag rows that nothing expects.

**Expected to fail.** `FullSpaceTest.knownIssueAfterARestartAnotherSpaceTakesTheRoomOfANewMergesErrors` shows what is open. Without the restart its take succeeds. A second merge in place of the other space's writes was accepted after the restart, but both fitted in the reserve.
