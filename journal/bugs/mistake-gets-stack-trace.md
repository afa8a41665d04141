# A mistake in starting a node now and then got a stack trace

**Found** by `NodeCommandTest`, which failed once on a loaded machine.

**It showed** as "stopping, because thread loop failed", with a trace around the usual advice.

**Cause.** The node announced its end before it marked its start as failed. The command, woken in between, took it for a crash after serving.

**Fix.** The two are done in the other order.

**Cost.** None.

**Test.** `ReturningMachinesTest.whoeverHearsOfAFailedStartSeesThatTheNodeNeverServed`.
