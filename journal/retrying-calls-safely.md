# Retrying calls safely, in order, without piling up

## Problem

A client must resend through elections without applying anything twice or out of order, must notice a
paused node that closes nothing, and must let any HTTP server repeat a request under its
`Idempotency-Key`. All figures are from three nodes on a 32-core machine that other work kept
overloaded (load 40 to 1,300), so they show sizes, not small differences.

## Order

A resent write can overtake a later one. Partitions could hold back gaps in a session's numbers, or the
client could send one request at a time to each partition. The second needs nothing of the server, and
writes that queue meanwhile join the next request: one thread writing single tuples without waiting
made 180,000 to 310,000 a second. Joining had one flaw: a tuple that the partition refused failed its
innocent neighbours. They are now resent one by one.

## Idempotency keys

The session is a hash of the key and the request's content, and the key alone is remembered at one
partition to refuse reuse. That check is given up after 2 s, so that a write does not depend on a
partition that it does not touch; a reused key then applies as a separate call rather than being
silently dropped. Keyed writes cannot be joined and cost a second commit: 55,000 to 73,000 a second.
Hashes and the cut into pieces ignore trailing zero bytes, because that is what a field added by an
upgrade defaults to, and a retry may cross an upgrade.

Logging only a take's choice of partition is not enough. A repeat would replay the first, empty try,
look at a snapshot, and answer "none" although the second try had taken a tuple. So "wait" and "none"
are logged as steps too. Two attempts at once could then outbid each other with "wait" for ever, so one
that loses a step proposes its own choice again. Both were found on paper. Only the latest step is
kept; [takes that lose nothing](takes-that-lose-nothing.md) says why.

## Silence

| | Result |
|---|---|
| Close a link after 1 s of silence, and move a replica's read after 0.4 s | Passed every kill and pause test. At load 1,200, prefetching 240 MB failed after 30 s, each try being abandoned before its reply came. |
| **Try elsewhere after the same times, but keep the call open and accept its late answer; count bytes of an unfinished frame as life** | The same prefetch took 1.3 s at load 900 to 1,350. A node has at most one copy of a call. |

The wrong guess was that a needless retry is harmless because it is safe. It throws away work at the
moment when the node has none to spare.

Another wrong guess was that a map which cannot be decoded needs no handling. An older build of the
client waited for ever to connect; it now says that the releases may differ.

## Interfaces

`bench verbs` found no keyed verb whose cost grows with the space. It found two gaps.

- Each HTTP request asked its own node for the map, to follow upgrades. Reading the node's map in
  memory took keyed reads from 27,000 to 79,000 a second and single writes from 14,000 to 37,000 (64
  connections; the collector changed in between too, and processor time a read fell only from 64 to 55 us).
- A command takes about a second, spent loading 3,500 classes. One read's processor time was 2.3 s
  as it was, 1.4 s with only the first compiler and the serial collector, 1.4 s with a class-data
  archive, and 1.2 s with an AOT cache and the first compiler (0.85 s of wall time against 1.5). The
  cache is 31 MB and takes a 5 s training run against a cluster after each build, so it was left out.
  Short commands use the first compiler, and JSON's classes load while the command connects. Neither
  showed in wall time through the noise: this gap remains.
