# A write that ended as unknown overwrote a later one

- **Found by** an outside test of the clients, by a model.
- **It showed** when a write timed out behind a trigger while an older take of the same client waited there. The next write was acknowledged, and then undone.
- **Cause.** A partition refuses a request below its session's floor. Writes shared a session with takes, and the open take kept the floor low.
- **Fix.** Writes and removals have a session of their own, in which each request's floor is its own number. So the later write shuts out the earlier one. Holding the lane until the outcome is known was rejected, since that may be never. It costs a client two more stored rows at a partition where it also takes.
- **Test.** `WriteTimeoutsTest.aWriteThatEndedAsUnknownDoesNotOverwriteALaterOne`.
