# A feed's token could alter Meridian's map at a node

- **Found by** a reading of the access rules, and then shown by an outside test, by a model.
- **How it showed.** A `write` token rewrote the table `Places` over HTTPS, and routes named the wrong vertices.
- **Cause.** Rights covered whole spaces. Only the loader asked for `admin`, and it asked itself.
- **Fix.** A program lists what `write` may change, in `@OpenToWriters`. Leaders and the nodes' HTTP enforce it. Meridian lists what its services write. [The design](../checks-at-every-door.md) has the options.
- **Cost.** A leader decodes the tuples of a `write` token once more, if the program has such a list.
- **Test.** `DoorsTest` for each verb, and `RolesTest` for Meridian, whose service there has a `write` token.
- **Open.** A node's HTTP judges by the program that it knows. One that was paused during the deploy lets takes through as it wakes: `tools/known-issues/paused-node-misses-limit-on-writers.py`.
