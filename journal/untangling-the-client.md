# Untangling the client and `program`

`ArchitectureTest` counted each of the two as one package, which hid that all twelve packages of the client formed a cycle, and all six of `program`. A list of the imports between packages showed few causes.

| Cause | Change |
|---|---|
| The client's parts reached back through `AsyncSpace` and `Client`. | They get `CallContext` and `ClientContext`. The entry points only add the verbs. |
| `reads` and `writes` held verbs that need that context, which itself holds them. | Those moved up, to `verbs`. |
| `typing`, `writes` and `idempotency` shared a batch and a hash. | Both moved down, to `typing`. |
| `Checks` was both the rewriter and what rewritten code calls. | It is split. Jars are stored as they were compiled, so no stored byte names either half. |

The API's value types, such as `BlackboardException`, are used by every part and must stay where users import them. The test treats them as a layer of their own, and lists them.
Meridian's `index` still counts as one package. Its classes themselves form cycles (`Tables`, `CellRows` and `Ascent`), so moving files would not end them.
