# A client asked only one node for a program

- **Found by** outside tests, by a model.
- **It showed** in two ways. Beside a node whose disk hung, a new command waited for its whole timeout. And while the control group was down, a client that had missed a deploy had all its keyed writes refused.
  The second came with [the fix of late copies](late-copy-applies-twice.md), which makes such a client fetch the program.
- **Cause.** `Client.jar` asked one holder of partition 0, and then the control group. An idle client does not know that a node has died, and one whose disk hangs still answers pings.
- **Fix.** `JarSearch` goes on to all other members. Each source has a second before the next is asked as well, and the first jar counts.
- **On the way.** Time alone would start a copy every second over a slow link, until none could end in time. So a turn goes on while a long frame is arriving from any node.
- **Cost.** A second for each silent node, and for a control group that is down.
- **Left.** For 16 minutes after a deploy with a hold, a call whose key's home is lost needs the list of earlier programs, which only the control group has.
  With three of five nodes dead, that refused 36 of the 61 keyed writes to living partitions, whether or not the client had missed the deploy.
- **Test.** `FetchingJarsTest`. `KeysWithoutHomeTest.knownIssue…` shows what is left.
