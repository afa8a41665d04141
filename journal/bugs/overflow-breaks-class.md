# A stack overflow broke a JDK class for the node

**Found by** an outside test of the core, by a model.

**How it showed.** After a deep recursion had been the first to use `Currency`, tasks of another space were parked with
`NoClassDefFoundError`.

**Cause.** The JVM never runs a failed initializer again.

**Fix.** Loading a program initializes the JDK's classes that it names.

This does not reach the classes that the JDK itself initializes later, inside a call. That would need a limit on depth, counted in
every recursive method. It would have to leave the JDK room below the deepest frame, and so would park tasks that now just fit; nor does a count
of the program's frames bound the JDK's between them. A class that is broken can be mended only by restarting the node.

**A third attempt** was a prototype in plain Java, outside the runtime. A recursive method counts its depth, and every 64 levels down it proves that there is room by
making 4,096 small calls, so an overflow falls in that probe and not in the JDK. `Duration.parse` then stayed whole in three runs of three, where it broke in three of three without.
It was not taken:

| | Without | With |
|---|--:|--:|
| `fib(40)` | 0.50 s | 0.93 s |
| 20,000 walks, each 3,000 deep | 0.14 s | 5.0 s |
| The deepest call that fits | 39,100 | 36,640 |

Java cannot read its stack pointer, so a probe must touch the room that it proves. Compiled, its frames are the smallest there are, while the program's may be interpreted and large,
so probing less often saves only part of that. It would [park tasks that fire today](streams-five-times-slower.md), and still miss a recursion inside the JDK, as in a regular expression.

**A fourth** would initialize the JDK's computing packages whole when a node starts. Those are 3,191 classes, which took 0.5 s and 10 MB outside the heap: a tenth of the smallest node's memory.
It would still miss the locales' data, which lie in another module, and so was not taken either.

**A fifth** is the fourth, put off until the process first sees an overflow (`JdkInitializers`). Nodes whose programs never overflow pay nothing, and every later overflow finds the classes whole.
What is left is a process whose very first overflow falls in an initializer, and the locales' data.

**Cost.** A few milliseconds at a load; not measured. The first task that overflows holds its worker for about as long as the fourth attempt took.

**Tests.** `JdkClassesTest`, and `JdkInitializersTest`, which broke `Duration` without the fifth.
