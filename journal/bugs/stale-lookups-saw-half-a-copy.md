# `stale=ok` lookups of a truck saw a large copy in parts

- **Who found it.** The project's own records of 0.7.0.
- **How it showed.** By reading: a state that the feed never had.
- **Cause.** Each part of 20,000 roads was applied as it came.
- **Fix.** The rules hold the parts, and apply all in the run of the last. Keeping the last whole view in each service would have needed pins on the nodes, and a service that started meanwhile would have had none.
- **Test.** `RivalCopiersTest`, which now splits copies and abandons some.
- **Cost.** A large copy is stored once more while it comes, and makes one long run.
