# Times, decimals, ids, sets and maps as fields

**Problem.** An order pipeline written against 0.2.0 could not hold an `Instant`, a `BigDecimal`, a `UUID` or a `Map`: `deploy` refused
them. Adding them is mostly a question of bytes, because a key is the hash of its encoding, a match compares encodings, and a node
must pass over a field from the layout's text alone. Nothing here was timed; the choices are about rightness.

## Choices

- **Each default is all zeros.** A node tells whether an added field holds data by looking for a byte that is not zero. So a time is
  counted from 1970, and a zero decimal has no digits, where `BigInteger.toByteArray` would give it a length of 1.
- **Sets and maps are sorted when written.** The order of `Set.of` differs between processes, so writing in iteration order would give
  one key two hashes. Sorting by bytes alone would do, but reads back 0, -1, 1, -2 and short words first, so scalars sort naturally.
  Records sort by bytes even if they are `Comparable`, since an upgrade could change `compareTo` and with it every stored key.
  Each element is encoded once and its bytes are copied: encoding again after the sort would double the work at every level of nesting.
- **A map's keys are scalars.** JSON's names are text. An array of pairs for other keys would give one Java type two JSON forms.
- **A decimal keeps its scale.** Stripping zeros would make 1.0 and 1.00 one key, but turn 19.90 into 19.9, and disagree with `equals`.
  Precision and scale stop at 500: `1e999999999` is 11 characters, and adding 1 to it takes a billion digits.
- **The layout names them in full** (`java.time.Duration`), since a stored program may have a record called `Duration`.

## Where Jackson's defaults were not enough

- Tuples with optional or added fields, and a lease's outputs, pass through a JSON tree, which holds fractions as doubles and would
  round a decimal. Its switch for decimal trees loses -0.0, which is a key of its own. `ValueJson.exact` picks for each number.
- It takes a number for an `Instant` as seconds, so JavaScript's milliseconds would be stored tens of thousands of years off.
  Times are read only as ISO 8601 text.
- Its check for repeated names compares text. On a real node, `{"1":"a","01":"b"}` was accepted as a `Map<Long, String>`, which can keep
  only one of the two. It is now refused.

## What failed

The made-up tuples that notice a changed key function could not be built for a record that holds a set of itself, so that check
passed everything. Sets and maps now end empty at the depth limit. `FieldTypesTest` found this, and also pins the stored bytes.
