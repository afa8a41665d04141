# A node that was down during a forced removal kept the lost map

- **Found by** a third outside test of the operator's tools, by a model.
- **How it showed.** The node never joined again, status showed its spaces in place of the cluster's, and the removal never ended.
- **Cause.** Its map had a higher version than the survivors' new ones, since they had skipped none.
- **Fix.** Whenever the control group is at risk it takes [a leap past the lost map](../a-leap-past-the-lost-map.md), so the node takes the new map whole. That entry has the costs.
- **Test.** `AcceptedLossTest.noNumberIsUsedAgainThoughNoSurvivorHasSeenIt`.
