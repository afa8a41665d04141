# Placing by size, without fighting the other balances

## The problem

Among 1,000 small nodes, one 58 MB heap was filled by large partitions and refused writes, while the others
had room. Placement only counted replicas.

## Options

| Balance | Trouble |
|---|---|
| Bytes over capacity, always | A queue's size swings with its backlog, so replicas would never rest. And a node needs replicas in order to lead, however small they are. |
| One weight for count and bytes, as for leaders | Bytes are a limit and not a cost: no gain in count makes up for a full heap. |
| **Count while there is room, bytes when there is not** | Two rules, which must not undo each other. |

Only the last was built. A node above 40% of its capacity sheds; any other optional move may fill its target to
33%, or to less than its source had. So the sorted list of fills above 33% only ever falls, and planning ends.

Capacity travels in load reports and not in the map. It follows free disk space, and each version of the map must
reach every node. The price is that a new control leader knows no sizes, and would even out counts at once; so it
waits for every node's report, or 10 s.

A node can be full while its tuples are small, from old versions or a greedy rule. Lowering its capacity to what it
held was rejected on paper: a partition that fills any node would wander through all of them. It keeps its largest
replica and sheds the others.

## What tests found

- Random mixes of sizes, capacities, cores and work, on nodes that exist only as reports: 1 of the first 30 never
  came to rest, and 1 of 1,500 once leads stayed behind in a move. The likely cycle was a hot leader moved for load
  and moved back for count. Since count no longer moves a busy leader, all 1,500 rest.
- With the changed order of moves, a scripted fault test ended with a drained node back in the cluster. A node that
  dies before it has saved the map that drains it cannot tell that from having been forgotten, and joins again. One
  that is up is now released only after it reports that its disk knows.

## On real processes

Seven nodes with 145 MB of capacity each, 18 partitions, in zones of 3, 2 and 2 nodes.

| Step | Result |
|---|---|
| Two zones join the first | Within 25 s every partition had one replica in each zone, and the control group five voters. |
| Three busy partitions, all led by one node | Led by three nodes between 19 and 31 s later, and then left alone. |
| Six partitions grow to 13 MB: nodes hold 80, 67 and 67 MB | Within 7 s none held over 53 MB, with the zones intact. |
| Two nodes of one zone, both control voters, are killed | `can-stop` refused a third. In 45 s all was rebuilt in that zone's last node, and the voters replaced. |

## The autoscaler

Reading it before its first real run showed four faults. It could shrink a cluster that was idle but full. It could
drain a whole zone. One failed `--remove-command` leaked the remaining machines. And one failed call to the cluster
while machines were booting could order them twice. It now looks at bytes, takes from the largest zone, and holds its
orders and its leavers as state from one reading to the next.

With four busy partitions on one-core nodes it went 3, 6, and after the load 4, 3, with local processes. With
three, and commands that started nodes after 8 s, it went 3, 4, 3, and called each command once.

## A surge outruns the reports

Nodes report every 5 s, each at its own moment. When a rule filled six small nodes within a second, the first to report seemed to be the only full one, and its replicas were
sent to nodes that were just as full. One of those then passed its budget in 15 of 20 simulated runs; the test's own seed happened to pass. Giving each leader a third of a follower's free
bytes did not help, since the rule's tuples were not the cause. Now nothing is moved for balance for two windows after a node has gained a quarter of its capacity
between two reports, and none of 20 runs passes the budget. Repairs do not wait. A node that surges every 10 s would keep balancing from ever starting.
