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

**Two gaps in that fix.** A leader objected only once its node had loaded both programs. Both gaps showed on six real nodes.

- The partition's nodes were paused during the loss. As they woke, a read and a count by the key field found nothing, since the client had heard of the loss and they had not.
  A change names its client's revision, so the leader now refuses one that is a leap ahead of its own. A read names none, so the client distrusts a version or an empty peek that is a leap behind.
- No node had the lost jar, and the space went back unchecked. Always refusing would have locked a space for good whenever that jar is gone, since a deploy's hold needs the running program.
  But without its program the space stands still anyway. So each leader tries the keys itself, and only a space with a misplaced tuple waits for the lost program.

**What is left.** Without the lost jar, only keys are checked, so a row with a lost constant of an enum fails every read of its table: `LostLayoutsTest.knownIssue…`. A mirror that is already open can still fetch from its last version; that is from reading.

**Test.** `LostLayoutsTest`.

**Expected to fail.** `LostLayoutsTest.aLostKeyFunctionStillStopsASpaceWhoseTuplesAllFit` shows that the space stops though its tuples fit.
