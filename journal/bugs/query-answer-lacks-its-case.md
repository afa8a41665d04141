# A sealed answer's cases looked the same in JSON

**Found by** an outside test of the clients, by a model.

**How it showed.** A query gave `Allowed(1)` or `Denied(1)`, and both came as `{"user":1}`. Two cases with one simple name,
`Card.Paid` and `Cash.Paid`, were both `Paid`.

**Cause.** A case was named only where its declared type was the interface, and an answer has no declared type.

**Fix.** In an answer, a record is named whenever it is a case. Cases that share a simple name are named with their enclosing
class. See [One shape of JSON for each type](../one-shape-of-json.md).

**Cost.** An answer that is a case gains `"@type"`.

**Test.** `JsonTest.anAnswerNamesItsCases`.
