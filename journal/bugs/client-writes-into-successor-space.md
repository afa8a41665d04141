# After an accepted loss, a running client overwrote another space

- **Found by** a third outside test of the operator's tools, by a model.
- **How it showed.** A client had opened a space that the loss took. Its reads and writes then acted on the next space to be deployed.
- **Cause.** No survivor had seen the lost space, so no ids were skipped and the new space got the same one.
- **Fix.** Whenever the control group is at risk it takes [a leap past the lost map](../a-leap-past-the-lost-map.md). That entry has the costs.
- **Test.** `AcceptedLossTest.noNumberIsUsedAgainThoughNoSurvivorHasSeenIt`.
