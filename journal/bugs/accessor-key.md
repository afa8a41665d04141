# A field with its own accessor matched nothing

**Found by** an outside test of the engine, by a model.

**How it showed.** `email()` gave lower case and was the key. Neither `Ann@x` nor `ann@x` found the row.

**Cause.** The key and JSON used the accessor, and a match the raw field.

**Fix.** A match uses the accessor too, and the sieve over bytes leaves such a field alone. See [the
design](../alike-on-every-node.md).

**Cost.** Scans that match on such a field decode each tuple. No key moves.

**Test.** `StoredFormTest.aFieldMatchesWhatItsAccessorShows`.
