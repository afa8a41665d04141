# During a deploy, a match on an added field was called invalid

- **Found by** a test of this round's fixes on real processes, by a model that had not written them.
- **It showed** as a 400 for a right request, from a partition that had not yet entered the new revision. 0.3.0 has it too.
- **Cause.** A partition said "not yet" for a type that it did not know, but "invalid" for a field.
- **Fix.** `Search`, which every read, take, count and watch goes through, says "not yet" for a field past the stored layout, and the client repeats the call.
- **Cost.** Such a call waits for the upgrade, up to its timeout.
- **Test.** `CallsAcrossUpgradesTest.aMatchOnAnAddedFieldWaitsForTheUpgradeAndIsNotCalledInvalid`.
- **On the way.** The tester's script was not kept, so the case was rebuilt from its title, and only in the simulator.
