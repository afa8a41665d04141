# A node did not start if its JVM printed a warning

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** In containers that shared a temporary folder, the node ended with `Could not find or load main class
[0.011s][warning]`.

**Cause.** The launcher asks a JVM for the node's flags, and took all that it printed as flags.

**Fix.** That JVM's logging is off, and its other messages go to standard error. The only other JVM whose output is read is
keytool's, for its error message.

**Cost.** None.

**Test.** `LauncherTest`.
