# A 503 advised a repeat that a restored space would apply again

- **Found by** reading.
- **It shows** when a write's reply is lost while its space is backed up, dropped and restored. The 503 said to repeat it under its key, and a backup holds the write but no keys.
- **Fix.** That 503 now says that a restored space knows no earlier key, and the manual says to let retries end before the backup.
- **Rejected.** Putting keys into backups. Their replies lie by partition, and a restore may have other partitions. Writes after the backup are lost in any case, so whoever moves a space has to stop its writers first.
- **Test.** `AdviceTest`.

A second lead was harmless. A leader whose run cannot begin refuses even the repeat of a saved write, but as `UNAVAILABLE`, which says nothing of earlier attempts.
`CutsTest.aRepeatThatIsRefusedWhileARunCannotBegin...` shows that it gets its first result afterwards.
