# Sound writes of older clients were refused as undated

**Found by** a model that tested 0.8.0 before its release. It was a regression of [the refusal of left-out deadlines](added-instant-surprises.md).

**How it showed.** A client gave 1970 for "now", and was refused once a deploy had added an unrelated `long`. Another was refused although the rule's `when`, which stood after an input, passed its tuple over.

**Cause.** The check joined two facts, a left-out field and an early instant, and never asked if one led to the other. It did not run the tests after inputs.

**Fix.** `UnsetTimes` tries `at` with the field at 1, 4, 64 and so on. The field is a misread time if the instant is still early at 1, and passes 1980 at some larger value. `MadeUpInputs` then looks for inputs, empty or made up, with which the rule's tests pass.

| Option | Verdict |
|---|---|
| Refuse if another value changes the instant at all | It refuses `notBefore` plus an added delay, and rules that map 0, false or an empty `Optional` to "now" on purpose. |
| **Refuse if the instant grows with the field, and with no date that was given** | It accepts those. A given `long` and an added `long` that are summed cannot be told apart, and are refused. |
| Accept if the rule has any test after an input | "Cancel unless paid" would lose orders again. |
| Refuse unless that test fails before it touches an input | The order of two conditions would decide. |
| **Refuse if made-up inputs pass** | It misses a test that only few values pass, which is a known issue. |

**Test.** `LeftOutTimesTest`.

**Cost.** A write that lacks a field and has an instant before 1980 is decoded up to 17 times for each number that it lacks. It was not timed. A rule whose body alone looks for 1970 still has such writes refused.
