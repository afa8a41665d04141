# A failover during a deploy stopped the nodes that lacked the new type

- **Found by** an outside test of the core, by a model.
- **It showed** in a space in runs, with nodes that loaded the program seconds apart. The quickest acknowledged writes of an added type and died. The others ended with an index out of bounds.
- **Cause.** A new leader takes the newest program that its node has, even ahead of the phase, and took writes with it. Its successor admitted them with the older one.
- **Fix.** Writes, removals and watches are judged by the phase's program, whichever the engine has. [Calls and replies name a revision](../naming-the-revision.md) has the design and its cost.
- **Test.** `CallsAcrossUpgradesTest.aLeaderThatIsAheadStoresNothingThatItsSuccessorMayNotKnow`. It shows the early write, not the crash, since the simulator cannot delay one node's loading without making it limp.
