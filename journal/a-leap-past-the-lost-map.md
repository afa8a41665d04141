# A leap past the lost map

After `--accept-data-loss` the control group may lack its last entries. [At first](bugs/control-goes-back.md) it skipped numbers only if a running node had a later map than its log.
Usually none has, and the lost numbers live on elsewhere: in a client, or on a node that is down.

So the control group now does as [a partition does](a-new-life.md). When the command finds it at risk, it moves to the next *era*, the high bits of its term. The map records the term of
its leader, so a leader of a later era knows that entries may be lost, also after a restart or a failover. It logs the newest map that is left, taken past all that lost entries can have used (`Leap`).

| Number | Skips | Or else |
|---|---|---|
| The map's version | To the next billion | A node or client keeps the lost map, or applies changes to the wrong base. |
| Node ids | 1,000 | [A replacement gets a lost joiner's id](bugs/lost-joiner-deletes-replicas.md). |
| Space ids | 1,000 | Calls to a lost space act on a new one. |
| Each space's revision | 1,000 | A client or node takes a new program for a lost one that it has loaded. |
| New spaces' first versions | 10^13 | A mirror of a lost space takes its version for one of the successor's. |

Each is multiplied by the number of eras that have passed, since the lost entries may hold an earlier leap.

## Costs

- Every space goes through one upgrade, to the program that it has, and its revision's number jumps. A deploy or restore that was under way must be run again.
- A space that only a node which was down knows of is lost, and that node deletes its replicas when it returns.
- The word to the survivors lists the addresses of the running nodes.

## What it does not mend

- Placements' epochs leap only with each group's next move; see [lost moves](bugs/lost-moves.md).
- A partition whose nodes were all down may run a lost revision. It then goes to the map's program without the checks of a deploy. That was not tried.
