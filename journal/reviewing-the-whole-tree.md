# Reviewing the whole tree, and the changes of 0.2.0

Earlier reviews picked the risky parts. For 0.2.0 a model that had not written the code read the main sources of every
module, the launchers, the pages' scripts and the outside check's checkers. They then read each change to the Java main
sources since 0.1.0, and every line that was removed from a test.

Not read: most tests, the Java examples, and the outside check's workloads and fault injection.

## What reading found

| Fault | Why no test had seen it |
|---|---|
| A merge could grow a tuple past 32 MiB, which no restore would take. | The limit was tested where tuples enter, and a merge makes one inside. |
| `take` with a closed or full output lost its tuple and exited with 0. | `PrintWriter` keeps its errors to itself. |
| `cluster up --credentials DIR` started nodes without TLS. | The option came from a mixin that all cluster commands share. |
| A mirror that dropped floods of changed rows would have emptied a service's cache at one failover. | A partition whose old version has expired counts as wholly changed. The threshold, 256 MB, is above any test's cache. |

The first three were in 0.1.0; the last was mended before release. Sockets, TLS and HTTP have
[their own entry](reading-against-the-documentation.md#sockets-tls-and-http), and so have
[searches by field](searching-by-field.md).

## What reading missed

A query's future completed on the query's own thread, and the code that followed it used the client's connections from
there. That code had been read twice. [The outside check](outside-check.md) found it as a node whose HTTP service hung.
Which thread runs a future's continuation does not show in the text, so the network now refuses a call from the wrong one.

## The arguments that were checked

Whoever changes one of these should make the same argument again.

| Change | It is right because |
|---|---|
| Rows patched in place | A version's array is read and patched only under its lock. Only the thread that patches may borrow it. |
| An await by question | A report counts only if a quorum confirmed its leader after the question came. Questions carry the term, so none is reused. |
| Taking back a removed voter | Only a replica without a leader does, and only on a message that shows no overwritten entry. Removed nodes that are a majority can still elect a second leader, as the operator's guide says. |
| A stand-in for the loop | It sets `asleep` before it looks at the jobs, and wakes the selector if a key or the first timer changed. |
| Classes shared between spaces | Only jars with no static field that could hold state are shared. |
| The reply log | Its index is only a hint: each hit is compared with the row's own session and number. |
| A thread's arrays for lookups | A cell's level is above its children's, and a lookup that misses the cache starts again on another thread. |

## Size and repetition

The longest main source has about 500 lines. A scan of the bytecode for members that nothing calls found only those used
by reflection, generated code or tests. A search for repeated blocks found declarations of options and fields, and copies
of the bank example, which are meant to stand alone.

Left as they are:

- `Batch`, `Tally`, `Calls`, `Reads` and `Router` each name a class in more than one package.
- The generator's `Statistics` has a small flow cut of its own, beside `cut/Flow`.
- Syncing a folder, and making a pool of daemon threads, are each written out more than once.
- Some options of `meridian bench` and `meridian generate` are described only by `--help`.
