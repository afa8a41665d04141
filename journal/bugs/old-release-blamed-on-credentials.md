# A client blamed its credentials for a node of 0.3.0

**Found** by an outside test of the operator's tools, by a model.

**It showed** in 12 of 14 commands with TLS, which advised setting the credentials that they already had.

**Cause.** 0.3.0 hangs up on a newer greeting, often before it has sent its own. Any hang-up before a greeting was put down to missing credentials.

**Fix.** With TLS, the message asks for the same release and the same credentials. It cannot tell which is wrong; `cluster status` can, since it only listens.

**Cost.** None.

**Test.** `NioNetworkTest.aPeerThatHangsUpAfterItsHandshakeMayBeOfAnotherRelease`.
