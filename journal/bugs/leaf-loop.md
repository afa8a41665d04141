# A loop over method references was never stopped

**Found by** an outside test of the engine, by a model.

**How it showed.** `LongStream.iterate(0, Steps::notOne, Steps::next).count()` held its partition for ever.

**Cause.** Only lambdas, and methods that call others, began with a check. But any method that the JDK calls can be the body of its loop.

**Fix.** `Callbacks` finds the methods that a reference names or that implement one of the JDK's, and these are checked too.

That includes accessors, such as `Job::id`. `Sieve` reads an accessor's code to see whether it is plain, and had to learn to pass over the check.

**Cost.** None in compiled code, since the check is an empty call until a task overruns.

**Test.** `BudgetTest.aTaskCannotOutlastOrSwallowItsBudget`.
