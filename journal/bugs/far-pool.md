# A take from a large bag on another partition was parked

**Found** by an outside test of the engine, by a model.

**It showed** with 50,000 vouchers of 1 KB at one key, and a rule that takes one if an account is active.

**Cause.** Any test on inputs made a take or read borrow every tuple at the key.

**Fix.** It borrows the first, at least one for each task of the round. If none will do, it asks for [pages](far-rows.md), as a walk does. It blocks only once it has seen the end of the key.

**Cost.** A task whose tuple lies deep in a bag, or that none suits, takes up to three more rounds. One whose test refuses over 40 MiB of tuples has seen them all, and is still parked.

**Test.** `LargeKeysTest`, the cases of takes.
