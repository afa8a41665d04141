# JSON values were stored as other values

**Found by** an outside test of the clients, by a model.

**How it showed.** A byte of 200 read back as -56, and `take?v=200` took the tuple with -56. A float of 1e39 became infinite, a
string became a `double[]`, and `" "` an empty optional. Each got 200.

**Cause.** Jackson's binding accepts many shapes for one type. The mapper had turned off those that were known, one switch at a
time.

**Fix.** `ValueReader` and `Scalar` accept one shape for each type, and check ranges. See [One shape of JSON for each
type](../one-shape-of-json.md).

**Cost.** Input that was stored as a guess now gets 400.

**Test.** `JsonTest.aValueThatWouldChangeIsRefused`, `aValueComesBackAsItWent` and `aMatchThatCannotBeMeantTakesNothing`.
