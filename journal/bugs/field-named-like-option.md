# Over HTTP, a field with the name of an option could not narrow a match

- **Found by** reading, by a model.
- **It showed** in no run, since the code is plain: `take?wait_ms=5` waits, and takes any tuple, even if the type has a field `wait_ms`. The same goes for the other options.
- **Cause.** Fields and options share the query.
- **Fix.** `field.wait_ms=5` names the field. No Java field has a dot in its name, so no request changes its meaning.
- **Rejected.** Refusing the bare name, or reading it as the field. Either would break the clients that wait on such a type today.
- **Test.** `RepeatedTextTest.aFieldWithTheNameOfAnOptionNarrowsATakeAndItsRepeat`.
