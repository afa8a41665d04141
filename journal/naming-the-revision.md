# Calls and replies name a revision

During and after a deploy there are three revisions: the map's, the one that a client has loaded, and the one in a partition's phase.
Nothing compared them. A client could be ahead of a partition, which then lost data, or behind it, and then answered wrongly.

**Invariant.** No bytes are stored or decoded by a program older than their writer's.

| Who is ahead | What says so | What happens |
|---|---|---|
| The client | Each change's id names the newest revision in its map. | If that is past the phase's, `NewerClients` tries each tuple on the phase's program. One that it cannot decode, or with data past its layout, gets "not yet", and the client repeats it. So do a removal or a watch of a new type. |
| The partition | Versions, pages and explanations name the phase's revision. | `Typing.reading` loads that revision and, if the program differs, makes the read, count or query again. If it cannot be had, the call is unavailable. |
| The partition, for a take or poll | Events name the phase's revision, and so does the answer to a take that names an older one. | [That revision decodes the tuples](bugs/waiting-take-uses-old-record.md). |
| The partition, for a write or completion from JSON | The change names the revision that read the text. | It is refused, and [the newer program reads the text](bugs/paused-node-writes-with-old-record.md). |

## Choices

- **Not every newer write waits.** An upgrade waits for as long as any partition lacks its majority, and the healthy ones must go on.
  So a new record whose added fields are all defaults is stored at once.
- **The phase's program judges, not the engine's.** A new leader takes the newest program that its node has, and its successor may not have it.
- **The revision is in the request's id,** which one method makes, and is the map's rather than the tuple's. That is an upper bound,
  and layouts only grow. So writes of two revisions can still share a request.
- **Reads are checked afterwards.** Asking for the map before each would add a round trip, and only narrow the window.
- **A caller's own copy of the program is left alone.** It has chosen its keys and queries.

## What it does not cover

A take, a removal or a watch by a client that has missed a change of a key function still uses the old key, for up to a second after
its next call. A deploy accepts such a change only if every stored tuple keeps its key. A write is refused in that case, if it reaches the wrong partition.
An HTTP template with a record in a field other than the key [asks for the map first](bugs/missed-deploy-takes-other-tuple.md).

## Cost

A byte or so in each change and in three replies; the protocol changed. Only while an upgrade is under way, each tuple is decoded twice.
The first read after a deploy is made twice. None of this was measured.

While an upgrade waits, a write that needs it holds up its client's later writes to that partition, until its timeout. A leader whose node restarted
in that time has only the newer program and cannot judge, so it holds back all writes of clients that know of the upgrade. Storing the phase's
layout would narrow that. An HTTP node that can reach neither the control group nor most nodes gives 503 in place of 400 or 404.
