# Two repeats were refused after a stricter constructor

- **Found by** reading, by a model, and then shown by the tests below.
- **It showed** as `write --once` from standard input, and `complete`, said "its constructor threw" to the repeat of a call that had applied.
- **Cause.** Both read their JSON with the present program, and failed before anything looked for the first attempt.
- **Fix.** The write goes the way of a refused HTTP write, part by part. A completion has no key, so `RepeatedCompletion` reads it with each earlier program, and asks the partitions for that request's reply, storing nothing.
- **Cost.** Once a space has had a second revision, a completion with bad JSON needs the control group before it is refused.
- **Test.** `RepeatedTextTest.fromStandardInputAfterAConstructorThatRefusesIt` and `aCompletionAfterAConstructorThatRefusesItsOutput`.
