# A restore put a limit on writers where 0.5.0 ignores it

- **Found by** an outside test of access, by a model, on real processes.
- **How it showed.** A backup of an `@OpenToWriters` program was restored to a cluster at level 5, and a `write` token then wrote a closed table.
- **Cause.** Backups of levels 5 and 6 had one format, and only a deploy checked the program against the level.
- **Fix.** A backup of level 6 has [its own format](repeat-after-restore.md), which such a cluster refuses.
- **Cost.** None.
- **Test.** `RepeatsAfterRestoreTest.aClusterThatMayGoBackRefusesTheBackup`.
