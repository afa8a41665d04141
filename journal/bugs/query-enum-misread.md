# A query's DENIED was read as ALLOWED

**Found by** an outside test of the clients, by a model.

**How it showed.** An upgrade put a new constant first in an enum that only a query returns. A client with its own copy of the
enum got the wrong constant.

**Cause.** `Types.convert` copied between classes of one simple name through the codec, and compared only records' fields first.

**Fix.** A constant is copied by its name, and refused if the other copy lacks it. Any other pair of classes must have the same
whole shape. Questions, keys and matches share the code.

**Cost.** None.

**Test.** `TypesTest`.
