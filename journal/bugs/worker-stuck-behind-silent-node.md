# The example worker never finished a job

**Found by** an outside test of the clients, by a model.

**How it showed.** With the first node of its list paused, `worker.py` completed nothing in 150 s.

**Cause.** Each call began at the first node and waited 60 s there, and a lease lasts 30 s.

**Fix.** It stays with the node that last answered, and gives up on one after 10 s.

**Cost.** None.

**Test.** `JobsTest.aWorkerGoesRoundANodeThatNeverAnswers`.
