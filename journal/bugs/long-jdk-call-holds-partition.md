# One call of `java.math` held a partition

- **Found by** an outside test of the engine, by a model.
- **How it showed.** A rule called `modPow` with as many bits as its trigger said. With a million, nothing was parked after 30 s, and the partition's writes got 503.
- **Cause.** A task stops only at checks in its own code, and there are none inside the JDK.
- **Fix.** Each costly call of `BigInteger` and `BigDecimal`, and each reference to one, first has its time estimated from its operands' sizes (`LongArithmetic`). If that alone passes the budget, the task is parked at once.
  The estimates are a third of the measured times, so a call that is let through may take about 15 s.
- **Considered.** Stoppable copies of the methods, as for `pow`. That would rewrite much of `java.math`, and each copy could differ from it. Fixed limits on operands would refuse a huge number times a small one, which is quick.
- **Cost.** A comparison or two for each call; not measured. Huge operands that happen to be easy, as in `x.gcd(x)` with a million bits, are refused too.
- **Open.** Calls that the JDK makes itself have no guard, as when a huge number is joined to a string. Nor have searches in lists, whose time is the product of two sizes. Those [in texts](long-search-holds-partition.md) are mended.
- **Test.** `LongArithmeticTest`. `BadRuleTest` needs a call that cannot be stopped, and now uses such a search.
