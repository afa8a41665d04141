# A task that would catch `java.math`'s overflow was parked

**Found** by an outside check of [the guard on long arithmetic](long-jdk-call-holds-partition.md), by a model. No release has it.

**It shows** when a rule rounds `1e999999999` inside a `try`. The JDK throws `ArithmeticException` at once, and on 0.5.0 the rule rejected the form. The guard parked the task.

**Cause.** The guard priced the power of ten that the call needs, although the JDK refuses to begin one that cannot fit a `BigInteger`.

**Fix.** `LongArithmetic.shift` prices such a power at nothing. The bound, 715,827,883 places, is from `BigInteger.pow` in JDK 25's source.

**Cost.** None.

**Test.** `LongArithmeticTest.aCallThatTheJdkRefusesAtOnce…`, whose seven cases all failed before. One lies on the bound, so a JDK that moves it will show.

**On the way.** The first fix also let a precision of that size pass, which needs a slightly smaller power. An outside check by a model found that.
