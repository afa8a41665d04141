# Reading the code against what it relies on, and feeding it nonsense

The simulator and the fault campaigns drive well-behaved clients, small tuples and equal nodes. They
cannot find a wrong belief about a library, or an input that nobody thought to send. So the finished
code was read once more by a model that had not written it, and each decoder was given bad bytes.

## What was read

The sources of tls-channel and of the PBF library, and Netty's Javadoc for query strings, were looked up.
A second pass opened the JDK's Javadoc for `force` and `move`, and Linux's page on `fsync`. Sockets, TLS and
HTTP/1.1 were read against their rules as remembered, and [later against the texts](#sockets-tls-and-http).

| Relied on | Found | Done |
|---|---|---|
| Sync and rename: log, checkpoints, blobs, backups | In order: file, then name, then the record. Recovery syncs what it reads. A failed sync is never retried. | Nothing. |
| The same, in a local cluster's folder | `cluster.json` was renamed with no sync of the folder. | Synced. No test: it needs a power cut. |
| The same, for credentials | Nothing was synced, not even the authority's key. | Synced, with the folder. No test, as above. |
| `FileChannel.force`, `ATOMIC_MOVE` | Java promises only the writes made through that channel, on a local device, and leaves open whether a move replaces its target. Recovery syncs an earlier process's writes. | Nothing: Linux syncs the file, whoever wrote it, and replaces. The manual now asks for a local disk. |
| NIO | `connect` and `bind` throw an *unchecked* exception for an IPv6 address on a machine without IPv6. One such address would have ended the loop. | Caught. No test: it needs a JVM without IPv6. |
| tls-channel | A write of an empty buffer does flush what is left inside, as we assume. Clients must show a certificate. | Nothing. |
| Netty's query decoder | By default `;` ends a value, and parameters after the 1,024th are dropped. `?name=a;b` matched `a`. | Both off. |
| Netty's request line | Each byte becomes one character, so the raw UTF-8 that curl sends, as in `?name=Zoë`, matched nothing. | Escaped before decoding. |
| `Connection: close` | A request pipelined after it ran, and got no reply. | It no longer runs. |
| `Expect: 100-continue` | Behind an unanswered request, the go-ahead never came. | Sent in its turn. |
| A request target that is a whole URL | It got 404, though every server must accept one. | Accepted. |
| Chunked bodies, `HEAD`, the origin guard | Right. | Tests added for the first two. |
| PBF blocks | The library passes over a block of unknown kind, as the format says. But one damaged letter in `OSMData` looks the same, and that block's roads vanished. | Refused: we depart from the format here. |
| PBF compression | An LZ4 block gave a null pointer. | The message names the cause. |
| PBF sizes | The format allows 32 MiB unpacked, and the library allocated whatever a block claimed, up to 2 GiB. | Refused before it is unpacked. |
| DIMACS | Right. | Nothing. |

The first three HTTP tests were run against the old code, and failed.

## Sockets, TLS and HTTP

Opened this time: every sentence of RFC 9112 with a MUST or SHOULD for servers, and those of RFC 9110 with a MUST, less
ranges, conditions, upgrades and proxies; Netty 4.2.21's request decoder; tls-channel 0.10.1's read, write and handshake loops; the
JDK's `Selector` Javadoc, and its sources for key updates and for closing a registered channel. RFC 8446 was not opened.

| Relied on | Found | Done |
|---|---|---|
| "Only a handshake writes during a read" | TLS also changes its keys, after 128 GiB in the JDK, and the library reads no further until it has written its answer. Two ends with full sockets wait for each other. With the limit lowered to between 16 KiB and 4 MiB, 14 of 75 two-way transfers had not ended after 5 s. | The library gets a socket that is never full: `Overflow`. Then 1 of 75 missed that limit on a loaded machine, and 0 of 75 a limit of 20 s. |
| "The selector reports all that has arrived" | A *write* that ends a handshake reads the socket too. It could swallow the first frame, which then waited for the sender's next bytes or the 10 s limit. It needs a turn long enough for the peer to answer, so a loaded node. | The first finished write is followed by a read. |
| RFC 9112, 9.6 | We closed on a client that was still sending, which resets the connection. Python's urllib, which asks to close and sends its whole body first, got a broken pipe in place of 401 or 413. | The sending side closes first; the rest after the client, or 30 s. |
| A bound on held bodies | Eight uploads that stalled held it for ten minutes, and all writes got 429. | 408 after 30 s. |
| RFC 9112, 3.2 | No `Host`, or two, passed. A whole URL's host was ignored in favour of the header. | 400; the URL's host counts. |
| RFC 9112, 3 and 6.1 | A long URL got 400. `Transfer-Encoding: gzip, chunked` was taken as plain. Netty's default allowed 8 KiB of headers. | 414, 431, 501 and 415; 64 KiB. |
| RFC 9110 | No `Date`; `Allow` lacked `HEAD`; nothing forbade caching. | Added. |
| Netty | It refuses a length beside chunks, conflicting lengths, and chunks in HTTP/1.0. | A test for the first. |
| `Selector` | A registered channel's descriptor closes only at the next selection, so a port is not free when `Listener.close` returns. | Nothing: its one caller then closes the loop. |

The first guess at the key change was that heavy traffic both ways would show it. It did not, in 15 transfers: each end
must also have stopped reading for a moment, as a node does when its disk is behind. Both TLS tests fail on the old code.

We still send no `close_notify` between nodes, since a frame cut short is never delivered. A `PUT` that creates a space
answers 200 and not 201, which clients of 0.1.0 may rely on.

One more library was misread. picocli wraps standard output in a writer whose `checkError` never sees a failed write, so
our check for a closed pipe was dead code, and `take > /dev/full` lost its tuple with exit code 0.

## Nonsense

Frames, the codec, patches, deltas and the log had fuzz tests. Peers' batches, hellos, partitions' messages,
chunks, entries, checkpoint pieces, the control group's entries and images, backups, cursors, leases and PBF files now have them too. None of our
decoders failed: they all rest on one `Input` that checks every length. A list of decoders goes stale, so `FormatsTest`
now finds every type that is given to `Codec.of`, and feeds each 20,000 inputs. HTTP requests have a fuzz test as well.

Well-formed calls were the richer source. `BadCallsTest` builds every kind of request by reflection, with
extreme numbers, and sends over 40,000 to a simulated cluster. It found one fault, on the third of five seeds:
a client that sent `Settled`, a node's report that a move has ended, made a node delete its
replica, and the partition never had a leader again. Nodes' reports are now refused on clients' connections,
and that seed is the test's.

Reading found more than the fuzzer did, because these need size and not strangeness. They were worked out
from the code, not seen on a cluster:

| One client could | Now |
|---|---|
| Send a 128 MiB frame to a node with a 44 MiB heap | A call is at most an eighth of the heap. |
| Send millions of two-byte tuples, each some forty bytes once decoded | A call's lists hold 100,000 items. |
| Ask for thousands of 4 MiB pages in one packet, and read none | Past a bound it is told to ask again. Closing its connection could starve an honest reader for ever. |
| Park waiting reads with huge templates, which were counted and not weighed | They are weighed. |
| Deploy 16,384 partitions on one node: 2 GiB of channel tables, again at every restart | 1,024 for each node. |

## An entry too large to send

A frame was at most 128 MiB, and an entry that did not fit would have been offered for ever. Three inputs could
make one: a traced task (60 MiB of outputs, again in the trace, and its trigger), one large write to a traced
space, and a few dozen takes in one batch, whose replies are stored but whose requests were all that was counted.

Bounding each source would have meant a sum over outputs, traces, watches and loans that any new feature
could break unnoticed. Cutting entries into fragments would have meant a second framing. Instead the limit is
lifted between nodes, where it protected nothing, and the two sources with no bound at all got one. A 150 MiB
entry now replicates on three real nodes.

## A follower with less room

Only a leader looked at its heap and disk. The follower's verdict now rides on its beats, which are per node and
not per group, and a change is sent at once, since a small heap can fill between two beats. The price is that one
full node stops writes which the other two could have taken. A node that is down does not count, so stopping
it is the way out.

## Reading for a follower that is behind

Those entries were read on the loop thread. Now Raft asks whether an entry is at hand, and a background thread
reads ahead if not. Bodies are kept by position in the log and not by index, so a truncation during the read
needs no handling. A machine that replays its own log goes the same way.

## Hoarding on the smallest nodes

The watchdog looks every 25 ms, and a rule fills 44 MiB in less than two looks.

| Tried, on a 44 MiB heap | Result |
|---|---|
| Tasks notice each collection, by a weak reference | The first hoard still ran the heap out. A likely cause is that the reference was promoted. |
| The same, with a lower threshold as the heap fills | No change; the guess that old garbage hid the growth was wrong. |
| Every 256th loop step looks at the heap | Stops small objects, but a tight loop took 540 to 1,170 ms against 210, and 96 KB arrays got through in 2 runs of 3. |
| Count at each `new`, and at each call out of the program but to `Math` | All 12 hoards stopped, against 3 of 9 before. The tight loop took 170 to 260 ms. |

The last is used on heaps under 256 MiB. The timings are from a busy machine.

## An embedded node's second start

It took five seconds because its port is new, and the control group would not believe that until the old address
had been silent. A cluster's only node is the one deciding, so it now believes itself. The test that starts twice
takes 0.4 s.

## Pipelined writes and large frames

Pipelined HTTP requests used to run at the same time, so two writes to one row could land in either order. Now only
`GET`s that follow one another overlap, as RFC 9112 allows.

Many clients, each part-way through a large frame, could together fill a heap, and a call over the limit got a closed
connection and so a timeout.

| Option | Outcome |
|---|---|
| Stop reading a connection until there is room | Not built. The rest of the read buffer must be kept for each connection, and a paused one answers no ping, so its client takes the node for dead. |
| Count bytes as they arrive | Not built. Many half-read frames can spend the room with none able to finish. |
| **Reserve a frame's whole length, or pass over it and say so** | Chosen. It wastes the sender's bandwidth under overload, and the same answer names the limit for a call that can never fit. |

Sixty clients each wrote two tuples of 8 MB at once to three nodes with 184 MiB of heap: 83 were saved, the rest
got an error, and no node stopped.

## Left as it is

- A client that half-closes its socket counts as gone.
- The loop thread still asks for free space, reads programs' jars, and copies a quiet group's few entries forward.
- Nodes trust each other's well-formed messages.
