# After an accepted loss, a table had two rows for one key

**How it showed.** In the simulator, a deploy gave the value 4711 another key, and a row with it was written. The control group then lost that deploy. No lookup found the row, and a later write made a second one.
The mirror image did the same: a row was removed, a deploy changed its key, and the partition lost both.

**Cause.** Only a deploying client checks a change of program. After a loss, a space changed programs with no client at all.

| Option | Why not, or why |
|---|---|
| Move each tuple to its new key | Two rows can meet at one key, and nothing says which is newer. |
| Drop the tuples that the older program cannot find | They were confirmed, on partitions that were never at risk. |
| Let each leader try the keys before it gets ready | Writes go on meanwhile, so it needs a hold, which is a revision. It would also copy only one of a deploy's five checks. |
| Let a node save the lost deploy again by itself | It could undo a deploy that the operator made while the partitions were down. |
| **Stay at the running program until a deploy has made the checks** | It reuses all of them. |

**Fix.** `ProgramChange` says whether a change needs checks, for clients and leaders alike. A leader does not get ready for such a change if the revision has leapt, or if its space has begun a new life and the running
revision is no sealed hold. It refuses clients too, since they compute keys with the map's program, and status shows why. Any deploy then first saves the running program again, and goes on from that as usual.

A partition that goes back while others have entered the deploy cannot stay behind, since a new life starts at the newest revision. That deploy found no misplaced tuple, so the lost history had removed any that are there now. The revival removes them again.

No format changes, so this works at level 4. A leader of 0.4.0 still goes back unchecked.

**Cost.** After such a loss the space is down until its operator deploys, even if all its tuples would have passed.

**What is left.** A leader refuses only once its node has loaded both programs. Until it has heard of the loss, a client that has can miss such a row by its key field. If no node can load the lost program, the space goes back unchecked.

**Test.** `LostLayoutsTest`.
