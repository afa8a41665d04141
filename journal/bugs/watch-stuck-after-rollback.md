# A watch answered 400 for good

**Found by** an outside test of runs and upgrades, by a model.

**How it showed.** A watch held an event with an enum's new constant when the program was rolled back. Every poll then failed, at
every node, with no way past it.

**Cause.** A deploy judges stored tuples but not watches' events, and the client fails a whole poll on one event.

**Fix.** A leader decodes the events that it has from before its present program as they are polled. It gives those before the
first unreadable one, and then ends the watch as expired, since passing over one would be a gap.

**Cost.** After an upgrade or a failover, the unread events are decoded once more on the leader. The watcher must start anew.

**Test.** `OldBytesTest.aWatchGivesWhatItCanAndThenExpiresAtAnEventThatTheProgramRefuses`.
