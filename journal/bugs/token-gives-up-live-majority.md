# A new token gave up a majority that was running

- **Found by** an outside test of earlier leads, by a model.
- **How it showed.** `cluster remove --accept-data-loss`, with a token made during a cut, removed two running nodes. They confirmed 9 to 15 more writes, which were lost.
- **Cause.** The same as [for one node](token-takes-live-node-for-dead.md): the guard against removing a running node did not see these.
- **Fix.** That one's. Both forms of the command share the guard.
- **Cost.** None beyond it.
- **Test.** That one's, and the outside script on five real nodes.
