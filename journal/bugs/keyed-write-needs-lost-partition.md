# Keyed writes to a healthy partition were refused while another was lost

- **Found by** a test of this round's fixes on real processes, by a model. 0.3.0 did not have it.
- **It showed** with two of five nodes down: 5 of 24 keyed writes to a healthy partition got 503, "cannot look up the key".
- **Cause.** [The fix for a reused key](known-W2.md) made every keyed call wait for its key's home.
- **Fix and cost.** See [the design](../a-key-without-its-home.md).
- **Test.** `KeysWithoutHomeTest`.
