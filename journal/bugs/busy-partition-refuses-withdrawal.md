# A full queue kept a take from being settled

- **Found by** the simulator, in seed 500022401. An outside test, by a model, traced it and showed it on real processes.
- **How it showed.** A take's reply was lost, and its caller cancelled. Its withdrawal got BUSY 37 times, the handover lapsed, and a rule saw a row missing that nobody had taken.
- **Cause.** The calls that filled the queue waited for a run, which waited for the handover. Only `EndHandover` had spare room, but a taker that has missed its reply must first send `Withdraw`, or the take again. And that room was shared: one large call could use it up.
- **Fix.** `Calls.settlesTake`: the end of a handover, and any withdrawal or repeat whose reply is stored, goes first and has a budget of its own, which each batch empties.
- **What failed on the way.** Three drafts of the test passed without the fix. Deafening the taker when its take arrived lost only the reply that dates it. And waiting calls are refused after a while, which lets a withdrawal slip in. The test now swallows the handover's own reply, and demands that nothing of the taker's is refused.
- **Cost.** One look-up for each take.
- **Test.** `HandoversTest.aFullQueueRefusesNothingThatSettlesATake`.
