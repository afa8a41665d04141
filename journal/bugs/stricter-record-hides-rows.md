# After a new check in a constructor, a stored row was said not to be there

**Found by** an outside test of runs and upgrades, by a model.

**How it showed.** A deploy made `Account` refuse negative balances. A read, count or take of the stored account with -5, by its
id, found nothing, so a caller could create it anew.

**Cause.** In `Search`, a tuple that could not be decoded matched no field.

**Fix.** Such a tuple is judged by its stored bytes, field by field (`Sieve.holds`). It is counted, and a read or a take of it is
refused with the constructor's reason, as a scan already was.

**Cost.** None for tuples that decode.

**Test.** `OldBytesTest.aRowThatTheProgramRefusesIsNotSaidToBeAbsent`.

**On the way.** Letting every unreadable tuple match that the sieve passes would have made counts too high, since the sieve passes
whatever it is unsure of.
