# A made-up tuple that is refused proves nothing

## The problem

`deploy` tries a program's functions on eight made-up tuples. A record whose constructor checks a field may refuse them all, and two places took the
silence for a pass. Both were shown on real processes.

- A key of `new Pair<>(shop, day).hashCode()` hides its enum behind a type variable. The static check took that for steady, and the trial compared two empty lists. One row became three in a rolling restart.
- A merge that tests the waiting tuple for null was taken for one that never looks at it. The winner of a tie was stored with the loser's account.

A third use, the comparison of old and new key functions, was sound already: it only refuses early what the trial on the stored tuples would refuse later.

## Hashes

| Option | Verdict |
|---|---|
| Rewrite every `hashCode` so that an enum hashes by its name | Not built. A client's own copy of the program is plain Java, and 0.4.0's nodes would not rewrite, so they would compute other keys than the new nodes. |
| Fail the write when a key function meets such a value | Not built. It puts a test on a hot path, and the user hears of the mistake after the deploy. |
| Refuse every hash of an unknown type | It would refuse a pair of two strings, which is common and harmless. |
| Refuse a hash of an unknown type if an enum or an array can get there | Built, as `HiddenHashes`. |
| Try the functions again with the records' constructors replaced by plain assignments | Built too, as `UncheckedRecords`. It costs two more loads, and only if a probe was refused. |

Each of the last two finds what the other misses. The trial finds the text of an array, which holds its identity hash. The reading finds a function that itself throws on
made-up values, a branch that they do not take, and the JDK's enums, which both copies of a program share.

The first reading refused `hashAll(Object...)` of strings, since it took the array of arguments for an array that could be hashed. It now judges such an array by its elements.
It also took `Locale.ROOT` or a constant `Pattern` for a field that might hide an enum, and so refused 6 of 53 harmless key functions that 0.4.0 accepts. Such constants are now passed over.
It still errs towards refusing: a key function that both puts an enum into a collection and hashes a value of unknown type is refused, even if the two never meet. [A list of enums' names](bugs/sound-key-function-refused.md) passes since 0.6.0.

Stricter checks must not trap a space, so a rollback now makes none of a deploy's checks of the code. Only jars of 0.3.0 were spared before.

## Merges

`MergeCode` reads the merge: it ignores the waiting tuple only if it never loads that argument, except to pass it to a method that never does. A lambda that is not written
in place may be any that its class makes for that record, so all of those must pass. Anything else is parked in a tie, as the manual says.
This also deleted up to 20 trial calls of the merge for each such arrival.

## Tests

`RefusedProbesTest`.
