# One shape of JSON for each type

Tuples were bound to JSON by Jackson, made strict by a dozen switches, four deserializers and a parser that kept digits. Outside
tests still found values that were stored as others: [numbers](bugs/json-numbers-changed.md),
[a second constructor](bugs/second-constructor.md), [a record that is also an entry](bugs/entry-record-loses-fields.md) and
[unnamed cases](bugs/query-answer-lacks-its-case.md).

| Option | Outcome |
|---|---|
| More switches | Some guesses have none: unsigned bytes, overflow to infinity, Base64 for any array of floats. The next version of the library may add more. |
| Wrap each of its deserializers in a check of the first token | Arrays of primitives read their elements themselves, and a record that implements `Map` never reaches the record's deserializer. |
| **Walk the type, and let Jackson only read and write tokens** | A tuple may hold a short, closed list of types, which the codec already walks. What is not written down is refused. |

`ValueReader` and `ValueWriter` do that, and `Scalar` reads single values for fields, maps' keys and matches alike. Errors get
their place from the reader, where they used to be guessed from the wording of the library's messages. No tree is built for
a tuple, so a float is rounded once; by way of a tree, 7.038531E-26 had come back as 7.0385313E-26. Only a case whose `"@type"`
is not its first field is copied, as text, to look ahead.

Spellings that 0.3.0 read rightly are kept: a `byte[]` as numbers, a `char[]` as an array, a decimal in quotes, and
`["Enum","NAME"]` for an enum that is a case. A nested record may now leave out an optional field, as the manual always said.

Its speed beside the library's binding was not measured. Meridian's service does not use it.
