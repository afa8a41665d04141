# With a long class path, a copied folder stood for the running original

- **Found by** a test of this round's fixes on real processes, by a model that had not written them.
- **It showed** when the release lay in a deep folder: commands on a stopped copy of a cluster's folder acted on the original.
- **Cause.** The check looked for `--listen` in other processes' command lines. That comes after the class path, and the JDK shows only the first 4,096 bytes.
- **Fix.** A node's address is also among its JVM's first flags, beside its folder.
- **Cost.** None.
- **Test.** `SharedPortsTest.aLongClassPathDoesNotHideTheOriginal`, on real processes.
- **On the way.** The tester's script was not kept, so the case was rebuilt from its title.
