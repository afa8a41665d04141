# A repeat of applied traffic got 413

**Found by** an outside test of the clients' leads, by a model.

**How it showed.** Its edges had been reset and the room for added edges used up. 413 means that nothing changed.

**Cause.** The budget was charged before the key was looked up.

**Fix.** When the budget refuses a request with a key, `Recall` sends it for a revision that is past. Partitions answer a repeat from memory and refuse
anything else. If only some remember it, the rest is saved. A marker of admitted requests would have missed one whose first attempt added no edge.

**Cost.** A round trip for such a refusal, after which the key belongs to that request.

**Test.** `RoomTest.aRepeatNeedsNoRoomForItsEdges`.
