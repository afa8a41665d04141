# A keyed write applied twice, since its first attempt was held up

- **Found by** reading, by a model, and then shown on real processes.
- **It showed** as 25 of 300 payments made twice. A client's writes had reached their keys' homes and waited for lost anchors, and the client was stopped. A deploy moved the tuples,
  the repeats applied while the homes were lost, and after a rollback the client went on.
- **Cause.** A repeat without [its home](../a-key-without-its-home.md) only looked for copies. The first attempt's copy could land afterwards, at another anchor.
- **Fix.** A copy goes to the anchor of the present program, whichever program the use names. It carries the revision by which that anchor was worked out, and a partition that has sealed a later hold refuses it.
  The caller then loads the newer program and starts again. A copy with a letter waits while the space is held, so that the letter is not still on its way when the deploy is saved.
- **Rejected.** Having the repeat write to the anchors of all programs. That needs an order among them, and misses a held-up attempt that had no home either.
- **Cost.** A client's first keyed call after a deploy with a hold may have to fetch the program, even if it has its own copy. A keyed take or removal waits from a hold's seal until its deploy takes effect. Speed was not measured.
- **Tests.** `KeysWithoutHomeTest.aFirstAttemptThatIsHeldUp...`, `norDoesItApplyOnceTheDeployIsRolledBack` and `aClientThatMissedTheDeploy...`.
