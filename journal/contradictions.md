# Where the documents of 0.3.0 disagreed

A model that listed the promises of 0.3.0 found 19 places where two documents said different things. Where the brief or the fixed interface was the stronger, the product had to change.

| About | Settled by |
|---|---|
| A take consumes nothing for a caller that has gone, yet a window of 0.5 s or 3 s | The product: a take's tuples go back unless they were handed over. |
| No load ends a node, yet a process may exit, and takes wait in a stalled run | The product, for the loads that were shown. The exit is for a failed thread. No right take can give tuples of an unfinished run. |
| Everything goes on after a failed task, yet a long JDK call does not stop, and Meridian answers 503 | The product: streams and regular expressions stop, and other spaces go on. Meridian's index is not exact while a task is parked, so it must not answer. |
| Only deploys, joins and moves wait for the control group | The sentence. A client that reaches neither it nor most nodes cannot know that a space still exists. |
| Status in 5 s, or 2 s more for each hundred nodes | [The product](bugs/status-waits-for-each-hundred.md). |
| Five statuses of errors, or thirteen | The sentences. The other eight refuse access or a fault in the HTTP itself, which the interface leaves open, and 0.3.0 promised them. Folding them into the five would break that promise. |
| `reset` closes an added edge, or removes it; a weight always adds one, or gets 413 | Nothing to mend. No route tells a closed edge from a removed one, and 413 is the interface's own refusal, now given only for want of room. |
| Every id that a `p` line counts is a vertex, unless most ids lie beyond it | The sentence. Such a file's count names no ids. Making 1 to N vertices too would double the graph, and its `.co` file would place none of them. |
| No vertex twice in a path, or a node twice | The sentence. On a map, several vertices stand for one node. |
| A position is the nearest vertex, or the nearest point of a road | The OpenAPI file, which described DIMACS alone. |
| A limit on freshness of 1 s or 2 s; a result of 1.4 s or 1.5 s | The sentences. The run had 1,417 ms, and the capacity plan now marks it as a miss of 1 s. |
| A graph of any size, or a map that must fit the heap | The sentence. |
| A drained node that returns joins, or stops | The sentence: it stops if it had heard of the drain. |
| `/ready` and a full disk or heap | The sentence. |
| Every node serves a dashboard | The sentence. |
| No two releases can talk, yet clients of 0.1.0 worked with 0.2.0 | The sentence, which now speaks of this release alone. |
| The size of a tuple and of a jar | The model's table, which now names the limits of clients and of HTTP. |
| A change of keys is refused, or only tried on stored tuples | Nothing to mend. A new key function that moves no stored tuple or waiting write cannot strand one, and writes are held meanwhile. |
| A silent death costs 0.25, 0.3, 0.35 or 0.5 s | The sentences. It is noticed after 0.25 s, and acknowledgements took up to 0.34 s. |
