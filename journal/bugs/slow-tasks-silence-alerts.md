# A partition with slow tasks reported no backlog and no failed tasks

**Found by** an outside test of 0.5.0, by a model.

**Showed.** With tasks of 2.5 s queued, `oldest_wait_seconds` and `failed_tasks` were 0 at every scrape, so `TasksLate` and `TasksParked` never fired.

**Cause.** A scrape gives each leader 1.5 s, a leader answers only between tasks, and the sum left out those that had not answered.

**Fix.** A leader publishes its figures after a step (`LastFigures`): once a second, after each request for them, and when its first task is parked or its last one cleared. A scrape still asks, and uses the published figures if no answer comes. They never leave the process, so no format changes.

**Cost.** A leader that is working builds one record of figures a second. Finding the oldest task walks those that have a priority, so it rests 2 µs longer for each waiting task. This was not measured.

**On the way.** Publishing only by the clock failed the test: a task that was parked just before a long one was missing.

**Test.** `HttpAndCommandsTest.aPartitionThatIsTooBusyToAnswerStillCountsInTheMetrics`.
