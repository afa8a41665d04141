# No command freed a replica that was ahead of the map

- **Found by** a reading of [lost moves](lost-moves.md), and shown by an outside test of the core, by a model.
- **How it showed.** `cluster remove --accept-data-loss` kept saying that the partition no longer waited, but it elected nobody.
- **Cause.** The heir wrote the map's epoch as the one it had reached. That was below its own fence, so it took itself for outdated.
- **Fix.** It writes at least every epoch that it has seen.
- **Cost.** None.
- **Test.** `LostMovesTest.aLastReplicaThatIsAheadOfTheMapGoesOnAlone`.
