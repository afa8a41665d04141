# A slow HTTP taker held up its space's scans, counts and deploys

- **Found by** an outside test of [an earlier fix](slow-reply-returns-late.md), by a model.
- **It showed** with four workers that read replies of 9 MB at 500 kB/s. Counts got 503 for as long as they worked, and a deploy waited.
- **Cause.** A [handover](../handing-over.md) lasted as long as its reply, and no version closes beside one.
- **Fix.** A take has not happened until its reply is whole, so a slow one need not hold anything. After 2 s the node *sets down* the reply's tuples: they go back, and the handover ends.
  The reply goes on, but for its last four bytes (`web.Ending`). When only those are left, the node takes exactly these tuples again, by place and hash (`Fit.only`), in a new handover.
  If it gets all, it sends the end. Otherwise it breaks the reply off and returns the rest. Every read in between is right, since the tuples are really there.
- **What failed on paper.** With only that, slow workers take each other's tuples, and in a ring none ever finishes. So the partition *earmarks* what was set down (`verbs.Earmarks`),
  and other takes and their peeks pass over it. They cannot answer "none" instead, since that needs a snapshot, which has the tuple. Earmarks are not stored and lapse after 3 s of silence.
  Losing one costs a reply, never an answer.
  Showing the tuples in snapshots while they stay taken needs the same held-back end, or a count after the reply could include them. It would not free runs or deploys.
  Turning the take into a lease works for plain bags only, and lets a rival's take answer "none".
- **Cost.** A slow reply costs two more entries, one with its tuples. It is broken off, with nothing consumed, if a write or a task changes one of them meanwhile, or if a rival takes one after a failover.
  So a row that keeps changing can be taken over a slow link only with a key; before, its writers waited. A rival with no other match and no wait left asks for snapshots up to 40 times a second, and ends as `BUSY`.
  If the socket has no room for the last bytes, the second handover can last for the 10 s of a stall.
- **Tests.** `TakersThatLeaveTest.aSlowReaderHoldsUpNoCount…`, `HandoversTest.aTupleThatIsSetDown…` and `whatIsSetDown…`, and `DeliveryTest.aReplysEnd…`.
