# One decimal stopped a node's HTTP API

- **Found by** an outside test of bad input, by a model.
- **How it showed.** `1e200000000` was written to a record whose constructor rounds it. No request was answered for the 45 s that the test waited.
- **Cause.** The limit on decimals was checked when a tuple was encoded, after its constructor had run, and a call into the JDK cannot be stopped.
- **Fix.** `Scalar`, through which all text becomes a decimal, checks the limit, and first the length of the text.
- **Cost.** A decimal past the limit is refused even if its constructor would have rounded it to within it.
- **Test.** `ScalarTest`.
