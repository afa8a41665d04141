# A stack overflow broke a JDK class for the node

**Found by** an outside test of the core, by a model.

**How it showed.** After a deep recursion had been the first to use `Currency`, tasks of another space were parked with
`NoClassDefFoundError`.

**Cause.** The JVM never runs a failed initializer again.

**Fix.** Loading a program initializes the JDK's classes that it names.

This does not reach the classes that the JDK itself initializes later, inside a call. That would need a limit on depth, counted in
every recursive method. It would have to leave the JDK room below the deepest frame, and so would park tasks that now just fit; nor does a count
of the program's frames bound the JDK's between them. A class that is broken can be mended only by restarting the node.

**Cost.** A few milliseconds at a load; not measured.

**Test.** `JdkClassesTest`.
