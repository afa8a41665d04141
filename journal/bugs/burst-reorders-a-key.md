# Refunds fire before earlier sales during a burst, with room to spare

- **Found by** a model that was reading the code behind [the same fault on a full disk](held-task-overtaken.md).
- **How it showed.** On one idle node, 20 sales and 20 refunds arrived in turn at one key, and each sale emitted 20,000 tuples. The last 16 refunds fired before the last 16 sales. 0.5.0 does the same. With 10 tuples for each sale, the order held.
- **Cause.** Every held task let other rules pass, since any of them might be what makes room. But two holds have nothing to do with room: a channel that is merely full, and a wide task behind a backlog.
  The manual named only a shortage of memory as an exception.
- **Fix.** Those two *pause* a task, which keeps its place before all rules. Neither can wait for a task behind it: a receiver accepts every chunk, and a wide task resumes when its partition is idle.
  As soon as the receiver reports a shortage, the task is tried again, and is held in the old way.
- **Cost.** Up to 32,768 tasks may wait behind paused ones. A full channel to a lost partition holds up every rule at the keys that send to it.
- **Test.** In `KeyOrderTest`, `aTaskThatWaitsOutABurst…` and `aTaskThatWaitsForAFullChannel…` fail without it. `tasksThatMakeRoomStillPassOnceTheSpaceIsFull` guards against the deadlock. The first case then passed three times of three on a real node.
- **What failed on the way.** The first form had no bound, and also paused recursive rules. A model that checked it stalled a node of 256 MB in two ways, both with programs that had finished in seconds.
  In a pipeline at one key, the consumers queued behind their producer, so they no longer counted as a backlog, and the producer filled the memory. A wide recursion went breadth first.
  Tasks in paused lanes now count as backlog, and at half its limit the producer is held in the old way. Recursion is as before. Both cases then finished, in 11 and 6 s. `consumersDoNotPileUpBehindTheirPausedProducer` guards the first.
  A second model stalled that form with few but large tuples: pipelines at 40 keys, whose 8 KB parts grew as they went. A count is no bound on bytes. So the pause also ends once a 64th of the free room has gone.
  That case then peaked at 28 MiB, against 5 before the fix. Measuring from the most that had been free gave 12 MiB, but lost the order in the first case. All three stalls had a rule that feeds its own key, so such a task is now held exactly as in 0.5.0.
  The two bounds remain for consumers of other keys' tasks. No test shows that they are needed or enough, and nobody else has checked this third form. A simulated form of the last case stalled on a small heap with or without the fix, and was dropped.
- **Open.** Past those bounds, and for rules that are recursive or feed their own key, the order is still lost.
