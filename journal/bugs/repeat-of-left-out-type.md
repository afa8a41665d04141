# A keyed take or removal that is repeated after its type was left out gets 404

Open.

- **Found by** an outside test of recent fixes, by a model.
- **It shows** when a deploy adds types, a keyed take and removal succeed, the deploy is rolled back, and they are repeated. They get "has no tuple type" in place of their first replies, so a taker that lost its reply cannot get its tuple. A repeated write gets its first reply.
- **Cause.** The type is looked up in the present program before the key is: by `TupleJson.match` for HTTP and the command line, and again by `Takes` and `KeyedRemoval`.
- **Not tried.** A fix must read the template's text under the first attempt's program, as `TupleSource` does for writes, and a take must decode and print its tuples with that program too.
- **Test.** `tools/known-issues/repeat-of-left-out-type.py`, an expected failure.
