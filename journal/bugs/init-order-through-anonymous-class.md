# An initializer read a constant too early through an anonymous class

**Found by** a model that read [the fix for lambdas](init-order-through-lambda.md).

**How it showed.** With `new Function<>() {...}` in place of the lambda, a constant was `null` where plain Java gave a list. Shown by a test only.

**Cause.** Only the JDK calls such a method, or the program does through the JDK's interface, so the walk never reached it.

**Fix.** Where an object is made, `Initializers` treats its methods that implement the JDK's as lambdas.

**Cost.** Longer walks at a load; not measured.

**Test.** Four cases of `AlikeEverywhereTest.plainJavaComputesOnOneThread`.
