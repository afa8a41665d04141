# A connected client could not mirror a table or field that a deploy had added

**Found** by an outside test of the clients, by a model.

**It showed** as `NOT_FOUND` or `INVALID` from `space.mirror`, on every try, until some other call had made the client learn the new program.

**Cause.** A mirror bound its tables to the last program that the client had loaded. Other calls go through `Typing.typed`, which asks for a confirmed map before it believes such a refusal.

**Fix.** So does `Mirror.open`.

**Cost.** None.

**Test.** `MirrorsAcrossUpgradesTest.aClientMirrorsATableThatWasAddedAfterItConnected`.
