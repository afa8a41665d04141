# A watch starved a partition that answered a little later than another

- **Found by** an outside test of the clients, by a model. 0.3.0 has it too.
- **It showed** with a watcher that works between polls. Up to 19 polls in a row gave none of a busy partition's events, and the watch then ended for being behind. A node 12 ms away gave a quarter of its events.
- **Cause.** A poll ended 2 ms after the first answer with events, and a later answer was thrown away. The next poll asked everyone afresh, so the same partition lost each time.
  Over HTTP, the first answers could also fill the page.
- **Fix.** A partition that has no long poll open is first asked to answer at once, and the poll waits for those answers. One that is silent for 1 s is not waited for again until it has answered.
  Over HTTP each partition gets its share of the page. Where single events overfill it, the answers that stay are drawn by lot.
- **Cost.** A poll with events takes as long as its slowest partition's answer, and 1 s once when a partition falls silent. A partition that has just given its last event gets one more request.
- **Test.** `FairWatchTest`: three of its five cases failed without the fix. The other two bound the wait for a silent partition.
- **On the way.** Keeping the late answer for the next poll was rejected: over HTTP that poll may go to another node, and the answer would be memory that no call is charged for.
