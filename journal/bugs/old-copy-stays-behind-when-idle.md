# Idle partitions of an earlier folder caught up at one a second

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** One node of three returned on a copy from before its last reboot. After 40 s, only 38 of 200 idle partitions were healthy.
- **Cause.** Peers refuse such a node's link [until it has their map](../telling-an-old-copy.md). Their own links to it are up, so each leader's one probe arrived, and its answer was lost. A leader at rest does not ask again.
- **Fix.** When a link comes up, an unsure replica asks its leader for a word. If it knows no leader, it asks that member.
- **Cost.** One small message for each unsure replica and new link. 0.5.0 knows that message.
- **Test.** `OldFoldersTest.allIdleGroupsOfAnEarlierFolderCatchUpAtOnce`.
