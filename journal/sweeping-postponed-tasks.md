# Sweeping postponed tasks

A task is a reminder to look at a tuple, and the tuple does not know its tasks. That is what makes consuming and merging cheap,
but a task that waits for a time or a stage then outlives its reason: [dead-timers](bugs/dead-timers.md) and
[merged-timers](bugs/merged-timers.md).

| Option | Outcome |
|---|---|
| Remove a tuple's timers when it goes | It needs an index from tuples to tasks, and a heap that can remove from its middle: more memory for every live timer. |
| No new task if a merge changes nothing | It decodes the waiting tuple twice on Meridian's path, and does not help when the wait depends on the tuple. |
| Filter the whole queue when it has doubled | One step as long as the queue, which may be millions. |
| **The same, a few tasks at a time** | `Postponed` keeps two queues. While one is being swept, each new task moves four from it to the other, or drops them. |

A sweep of n tasks ends after n/4 new ones, and the next begins at twice what is then there. So a queue holds at most a few
times its live tasks, or about 2,500. Twins are found in a set, which for timers holds only those of one millisecond.

A task that a crowd has woken is never dropped, since the crowd waits to hear how it fared.
