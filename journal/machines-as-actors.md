# Running partitions beside one loop thread

## Problem

A lone tuple's hop is a commit and a message, and must take under 0.9 ms when a sync alone takes 0.2.
Under load a node must use all its cores, and user code must never delay a beat.

## Options

- **Machines on the loop thread** save two wake-ups a hop, but use one core, and a slow rule looks
  like a dead node.
- **Partitions pinned to workers** need no locks, but load is skewed: the busiest partition would
  share a core while others idle.
- **Actors on a shared pool.** Chosen. A turn takes the whole mailbox and one step of about a
  millisecond, and a busy machine goes to the back of the queue.

Only the third was built. A leader runs ahead of its commit, so what it wants to send is queued with
its proposals and held *on the loop thread*. The turn that sees the commit sends it, with no trip
through the worker. That keeps a hop at seven wake-ups: the receiver's loop, its worker, its loop, a
follower's loop, that follower's syncer, its loop, and the leader's loop.

## Wake-ups are the cost

On a virtual machine, waking a thread took nearly as much of the loop's time as writing to sockets:
4.3% of a node's samples against 5.2%. At first the loop woke a worker to report a commit, or to apply
an entry, before its own frames had left. Neither is on a task's path, so now they wait for the next
turn. Microseconds a hop with a machine that does nothing, three alternating runs of four one-second
samples, on a busy host:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| Wake first | 575-618 | 584-692 | 596-697 |
| Send first | 525-637 | 528-596 | 570-725 |

The medians differ by about 40 in favour of sending first, which is close to the noise.

Telling followers of a commit at once would cost the leader two more writes at the same moment. The
notice waits a millisecond for an entry to travel with. An attempt to time this was swamped by other
load, so it rests on the count of system calls alone.

## Handing over while ahead

A leader that hands over has work in flight. Dropping it would mean, if the handover failed, rolling
the machine back and making it lead again in the same term. Instead the loop simply stops collecting
the machine's wishes. If the handover succeeds they are dropped with the term; if it fails they are
taken up as though nothing had happened.
