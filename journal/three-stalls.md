# Three stalls of the fault table

[The last check of 0.5.0](last-check-of-0.5.md#the-fault-table) ran two clusters on six busy cores. A model ran three of its rows again, on a later commit that had no fix for them.
The machine had 32 cores and a load of 20 to 95. The second time, each row followed the same row as in that check. No checked answer was wrong.

| Row | Goal | That check | First time | Second time |
|---|--:|--:|--:|--:|
| `deaf` | 2 s | 2.7 | 0.7 | 0.8 |
| `clean-reboot-beside-dead` | 5 s | 8.9 | 3.0 | 3.5 |
| `crash-beside-dead` | | 55.6 | | 51.9 |

## `deaf` and the clean reboot did not show again

While a node reboots beside a dead partner, their groups have no majority. So the stall lasts as long as a start. By the node's log, it took 2.5 and 2.7 s from "stopping" to "serving".
Of that, 2.0 and 2.2 s passed before the new JVM had read its folder. The keeper vouched within 0.1 s of that, and nothing waited for a timeout.

In the last check, acknowledgements were back within both goals, after 1.0 and 4.1 s. The rest was runs catching up. In both rows, some nodes had restarted only seconds before.
The likely cause is that cold JVMs were working off a backlog with no core to spare. That is a guess: the rows were not repeated on starved cores, and nothing was changed for them.

## `crash-beside-dead` must wait

Take voters A, B and C. A is dead, and B returns from a crash of its machine, which has lost its [witness](the-restart-rule.md). Two histories lead there.

1. B's disk is its own, and B and C together hold everything that was committed.
2. C was cut off for a moment, while A and B committed a write. Then A died, and B's machine came back on a copy of its disk from before that write.

B and C hold the same bytes in both, and have heard the same. Whatever they do in the first, they do in the second, where going on loses a confirmed write.
Only A knows the difference. So while an old disk is among the faults that lose nothing, they must wait.

In this row C saw A die 3 s before B crashed, and that does narrow it down. If C has led since, it holds all commits of its own term. But it cannot know that A stayed dead.
A may have come back unseen, elected a leader with B, and committed, before both failed. C could rule that out only by asking for a promise beforehand, which would stop the group if C died and A returned.
That trades one wait for another, as [the tokens of a clean stop](proving-a-clean-stop.md#what-no-proof-can-give) do.

Five replicas avoid the wait. An operator who knows that no disk was restored ends it with `cluster remove --no-disk-restored`.
