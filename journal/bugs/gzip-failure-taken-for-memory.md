# An unforeseen failure with a compressed body was answered as lack of memory

- **Found by** a model, by reading.
- **Cause.** A compressed body is unpacked outside `Routes.answer`, which logs failures and turns them into replies. Any failure that passed it counted as lack of memory.
- **Fix.** Both kinds of body end in the same handler, so the reply is 500 and the log has the cause.
- **Test.** `GzipBodyTest.anUnforeseenFailureIsNotTakenForLackOfMemory`.
