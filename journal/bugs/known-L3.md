# Half a surrogate pair became `?`

**Found by** an outside test of the clients' leads, by a model.

**How it showed.** Three rows whose keys were the first `char` of three words were acknowledged, and the table held one.

**Cause.** `getBytes(UTF_8)` replaces silently, and only JSON was checked.

**Fix.** `Output` notes such a string. The codecs of tuples, keys and matches then refuse the value, so a client is refused and a
task fails. An idempotency key is hashed by its chars if UTF-8 cannot spell it; other keys hash as before.

Throwing in `Output.string` would be shorter, but error messages pass there too, and are cut at 200 chars. Storing the half as it
is would give tuples that JSON callers cannot write back.

**Cost.** One more pass over each string written; not measured. A stored program's [tuples](old-rule-parks-on-half-a-pair.md) and
[keys](old-backup-refused-for-key.md) stay as they were.

**Test.** `StoredFormTest.halfASurrogatePairIsRefusedInDataButNotInMessages` and `LookAlikesTest`.
