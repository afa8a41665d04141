# A backup had delivered tuples in doubt

**Found** by the authors of 0.7.0, as a lead. **Kind:** a tuple was handed out twice.
A snapshot catches some keyed takes between their reply and their confirmation. The backup listed their tuples, so "return all" after a restore doubled them.

**Fix.** A backup asks each leader what has become of the takes that it would list, and waits while one may yet be confirmed (`TakesUnderWay`). It leaves out a tuple that is no longer listed and is still in its take's reply, since a return would have removed it there. Replies last ten minutes, so the tuples in doubt are now saved first. The request is new, so this waits for `cluster finalize`.

**Not mended.** A continuous backup stores a partition's rows as they are, so its states list the takes that were under way. For a standby's last state that is all that anyone knows.

**Test.** `TuplesInDoubtTest.aBackupLeavesOutAKeyedTakeThatIsConfirmedJustAfterItsSnapshot`.

**Cost.** One more request for each page of tuples in doubt, and up to 3 s of waiting at a partition whose taker is silent.
