# After a pause of under a second, a node applied abandoned writes

- **Found by** an outside test of the clients, by a model.
- **How it showed.** A node stood still for 0.78 s. Callers sent it writes, hung up after 0.15 s, waited half a second and wrote elsewhere. 40 of 48 rows went back to the old value.
- **Cause.** Only pauses of a second or more made a server look for a hang-up before it acted.
- **Fix.** A request is dated from when its socket was last empty. [Callers that have left](../callers-that-have-left.md) has the design, and says why a lower threshold was not enough.
- **Cost.** A thread that has connections wakes 40 times a second.
- **Test.** `CallersThatLeaveTest`, case `PAUSE`, which fails without the fix, and `PausesTest`.
