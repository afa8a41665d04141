# Refunds fire before earlier sales during a burst, with room to spare

- **Found by** a model that was reading the code behind [the same fault on a full disk](held-task-overtaken.md).
- **How it showed.** On one idle node, 20 sales and 20 refunds arrived in turn at one key, and each sale emitted 20,000 tuples. The last 16 refunds fired before the last 16 sales. 0.5.0 does the same. With 10 tuples for each sale, the order held.
- **Cause.** Every held task let other rules pass, since any of them might be what makes room. But two holds have nothing to do with room: a channel that is merely full, and a wide task behind a backlog.
  The manual named only a shortage of memory as an exception.
- **Fix.** Those two *pause* a task, which keeps its place before all rules. Neither can wait for a task behind it: a receiver accepts every chunk, and a wide task resumes when its partition is idle.
  As soon as the receiver reports a shortage, the task is tried again, and is held in the old way.
- **Cost.** If a rule's outputs are consumed at its own key, up to 32,768 of them now wait behind it. A full channel to a lost partition holds up every rule at the keys that send to it.
- **Test.** In `KeyOrderTest`, `aTaskThatWaitsOutABurst…` and `aTaskThatWaitsForAFullChannel…` fail without it. `tasksThatMakeRoomStillPassOnceTheSpaceIsFull` guards against the deadlock. The first case then passed three times of three on a real node.
- **What failed on the way.** The first form had no bound, and also paused recursive rules. A model that checked it stalled a node of 256 MB in two ways, both with programs that had finished in seconds.
  In a pipeline at one key, the consumers queued behind their producer, so they no longer counted as a backlog, and the producer filled the memory. A wide recursion went breadth first.
  Tasks in paused lanes now count as backlog, and at half its limit the producer is held in the old way. Recursion is as before. Both cases then finished, in 11 and 6 s. `consumersDoNotPileUpBehindTheirPausedProducer` guards the first. Nobody else has checked this second form.
- **Open.** Past that bound, and for recursive rules, the order is still lost.
