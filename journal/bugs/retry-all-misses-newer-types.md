# `retryAll` passed over types that the caller's copy of the program lacks

**Found by** a model that read the client, in an outside test.

**How it showed.** With an older copy of the program, `retryAll` gave 0 while two tasks of a newer type were parked.

**Cause.** It skipped the types that its schema lacked, as ones that the program had left out.

**Fix.** It asks for every bag, and a partition says which are left out.

**Cost.** One call to each partition for each bag that is left out.

**Test.** `OwnCopyTest`.

**Still suspected.** The list of types comes from any one node's map, which may not yet have a deploy. Asking for a confirmed map was tried and left out: it had no test,
and `retryAll` and `parked` would first have waited for it to fail whenever too few nodes answer.
