# A small node was overrun as it withdrew

- **Found by** a model that ran the [scripted tests on other seeds](../scripted-tests-on-other-seeds.md).
- **How it showed.** A slow follower with a small heap withdrew for lack of room, and then held 6.47 MB of tuples against a budget of 6.29. It took quick disks, and showed on 1 seed of 61.
- **Cause.** Before it hangs up, such a node lifts the limits that it has set its leaders, or they would heed those for another second. It then stayed for 50 ms, and took whatever they sent.
- **Fix.** It hangs up in the turn after that word has left, before any answer can arrive.
- **Cost.** On a connection that is backed up, the word may be lost. Writes then wait for that second.
- **Test.** `OverloadTest.aSlowFollowerWithASmallHeapWithdraws…`, on its second seed. It was not shown on real processes.
