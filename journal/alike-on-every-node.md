# A program computes alike on every node

Outside tests found sixteen bugs with two causes. A program was judged by eight made-up tuples, by the names of methods and by the
deployer's own JVM. And a tuple had several forms (as emitted, as stored, as its accessors show it), of which keys and matches took any.

## Stored programs are data

Every check used to run at every load, so a stricter one would have shut a space at its next restart. Now there are two.
`Purity.check` runs at each load, and may only grow more lenient. `Purity.checkToDeploy` adds the search for hidden state, which no longer
runs on nodes, and the search for identity hashes.

Three fixes change what code computes: the fixed locale, the order of initializers, and which inherited method is kept. The first two
could move a stored key, and the third could need a class that an old jar lacks. So a jar's manifest now has an *edition*, and a jar without one
loads as it always did. `deploy` repacks such a jar, and the upgrade's usual comparison of keys then refuses it if a key would move. A rollback
does not repack, and skips the new refusals. The price is that an old program keeps these three faults until it is deployed again.

## Make it work where that is cheap, and refuse the rest

| | Choice | Why not the other |
|---|---|---|
| Parallel streams from `StreamSupport` | Run in sequence | The flag may be computed, and stored programs are mended too. |
| The default locale | `Locale.US` | Refusing `formatted` would refuse nearly every program. |
| Cycles of initializers | Choose a good beginning | They are correct Java. |
| An enum's `hashCode` in a key | Refuse | It is final, and is called inside the JDK, where nothing is rewritten. |
| A shared digest or matcher | Refuse | A copy for each task would hide state that the author may rely on. |

## What is left

- Both searches follow declared types and certain flows. An enum hidden behind `Object` in a field, or shared state that passes through a
  stream, escapes them. The two loads with made-up tuples stay as a second net.
- An identity hash in a rule's body, rather than in a key, is not refused.
