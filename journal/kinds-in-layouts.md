# A layout's types are compared as trees, and a program settles what a text cannot

## The problem

A layout describes a field as text. `Pay(Card | Cash)` is a sealed interface of two records that were spelt out earlier, and 0.4.0 writes the enum of those names as
`Pay(Card#0 | Cash#0)`. But 0.3.0 wrote no numbers, so a text without any was compared with the numbers stripped. A deploy could thus turn the interface into the enum, and an order of
900 cents read as 5. A sealed interface could also gain a case, as if it were an enum. A Java client with the enum in its own copy of the record was let in the same way.

## The options

| Option | Verdict |
|---|---|
| Mark each new description with its format, and name each kind | Not built. The mark could be written only after `cluster finalize`, and says nothing of the texts that are stored now, which are the only ones in doubt. 0.4.0's texts already tell every kind apart. |
| Compare strictly whenever a program loads | A program that 0.3.0 deployed would stop loading, and so would one that 0.4.0 wrongly accepted. |
| Load leniently, and hold only a program that is new to the space to a comparison of trees | Built, as `FieldKinds`. No stored byte changes. |

A stored text has two meanings only if it has no number, and either names one of several namesakes or lists nothing but earlier records. Then the classes of the newest program that declared the field decide.
That is the present one, unless the type or field has been left out; then the history is searched, and if no program there has it, the deploy is refused. This replaced a comparison with the present program's layout, which had the same flaw as it used the same join.

One more text had two meanings: a field that holds both the JDK's `String` and a record of that name. A deploy now refuses it.

## Tests

`FieldKindsTest`.
