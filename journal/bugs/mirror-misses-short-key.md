# A mirror found no row at a key that is a short, a byte or a char

- **Found by** an outside test of the clients, by a model.
- **It showed** as `view.at(Zone.class, zone.code())` giving no rows and no error, where a read gave the row.
- **Cause.** Java widens such a key, and picks the method that takes a `long`. All six of those methods took the number for the stored key, which it is only for ints and longs.
- **Fix.** They all ask `MirrorTable.key`, which narrows the number again. A number for a table with any other keys is refused.
- **Cost.** One test of a final field for each lookup, on the main job's path. Digests at narrow keys are made each time, since they are forgotten by their stored key.
- **Test.** `MirrorKeysTest` failed without the fix.
