# Refunds fire before earlier sales during a burst, with room to spare

- **Found by** a model that was reading the code behind [the same fault on a full disk](held-task-overtaken.md).
- **How it showed.** On one idle node, 20 sales and 20 refunds arrived in turn at one key, and each sale emitted 20,000 tuples. The last 16 refunds fired before the last 16 sales. 0.5.0 does the same. With 10 tuples for each sale, the order held.
- **Cause.** Every held task let other rules pass, since any of them might be what makes room, and a recursive rule's kept no place at all. But two holds have nothing to do with room: a channel that is merely full, and a wide task behind a backlog.
  The manual named only a shortage of memory as an exception.
- **Fix.** Those two *pause* a task, which keeps its place before all rules. Neither can wait for a task behind it: a receiver accepts every chunk, and a wide task resumes when its partition is idle.
  As soon as the receiver reports a shortage, the task is tried again, and is held in the old way. That is why this fix has none of the deadlocks of the one that was undone.
- **Cost.** If a rule's outputs are consumed at its own key, they now wait for all its earlier triggers, and may fill the space before they pass. A full channel to a lost partition holds up every rule at the keys that send to it.
- **Test.** In `KeyOrderTest`, `aTaskThatWaitsOutABurst…` and `aTaskThatWaitsForAFullChannel…` fail without it. `tasksThatMakeRoomStillPassOnceTheSpaceIsFull` guards against the deadlock. The first case then passed three times of three on a real node.
