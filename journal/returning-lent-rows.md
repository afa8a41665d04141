# A round returns every change, not its net effect

## The problem

Tasks that change rows on another partition run in a round, on lent copies. The owner got back the difference between the rows
before and after. Its watches heard of what it stored, so 1,000 additions to one row gave a handful of events, and a tuple that was
added and taken in one round gave none. The same program with both keys on one partition gave all.

## Options

| Option | Verdict |
|---|---|
| The grant says whether the owner has a watch, and only then are all changes sent | A watch can begin between a grant and the round's tasks, and be acknowledged before the write that enables them. It would have to wait for every reservation. |
| Send the net effect, and a list of arrivals beside it | Doubles the bytes of every transfer, and sends a large row whole for each task. |
| Send each change in its order, a large row as a patch on the one before | Chosen. The format of a release stays, so chunks in an old outbox still apply. |

The price is one store at the owner for each change of a hot row, where there was one a round.

## Emits go ahead of the release

A tuple for a bag that is read with `all` used to travel in the release, so that no task saw its key without it. Later emits then
[overtook it](bugs/emit-order.md). Letting those ride in the release too [ended nodes](bugs/riders-kill-nodes.md) and [broke another order](bugs/rider-overtakes-parked.md).

But the key is held until the release, so arriving *before* it is enough. Now every emit goes on the channel in its order. A round that takes such a tuple
again does not know its row, and names it by how many younger ones it added: nobody else can add to that key meanwhile. Sending that task to
the next round would have been simpler, but a lane of alternating adds and takes would get two tasks a round.

Changed rows can go ahead for the same reason, so they leave in pieces of 256 KiB.
