# A different call applied under a used key

- **Found by** an outside test of the clients, by a model.
- **It showed** when a task kept the key's partition busy for over 2 s. The manual admitted it only for a partition that is down.
- **Cause.** The check of the key had 2 s, and any failure counted as "the same call".
- **Fix.** The check has all of the call's time, and a call that cannot be checked is refused with nothing changed. That made a keyed call need one more partition, [which was a bug too](keyed-write-needs-lost-partition.md).
- **Test.** `RepeatsTest.aDifferentCallIsRefusedHoweverLongItsCheckTakes`.
