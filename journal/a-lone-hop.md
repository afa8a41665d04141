# A lone hop is a sync and its wake-ups

## The problem

The goal for one token's durable hop is half of PostgreSQL's. Release 0.1.0 took 0.53 to 0.63 of it. With the data folders
in memory a hop still took 0.3 to 0.4 ms, so the sync was only half. In a profile of 30,000 such hops, two fifths of all
processor time was the kernel waking a thread or putting one to sleep. On a virtual machine each wake-up costs the waker
about 10 µs, for the interrupt, and the woken core more. A hop had [seven in a row](machines-as-actors.md).

## Options

| Option | Wake-ups left | Result |
|---|--:|---|
| As it was | 7 | |
| A thread that is about to sleep takes the loop's turn itself (944478a) | 5 | 1,695, 1,703 and 1,395 hops a second against 1,412, 1,245 and 1,695, alternately on an idle machine. On a busy one, in six pairs, from 6% worse to 21% better, and 13% at the median. Kept. |
| The same, and the loop polls for up to 0.7 ms (104f1d7) | 2 | 1,727, 1,816, 1,917 and 1,561 against 1,484, 1,464, 1,590 and 1,319. Kept. |
| The loop runs the sync or the task itself, and wakes another thread to take its place | 3 | Not built. The interrupt is still paid, so we reckoned on 8%. |
| `-XX:CompileThresholdScaling=0.2`, since a batch's code is hardly compiled after 20,000 hops | | 1,543, 1,868, 1,540 and 1,678 in the same four rounds. Left out: it moves every compilation, and we had no figures for the main job. |
| Sending to the next partition before the commit | | 4,400 to 8,000, in a spike that simply drops the wait and so can give wrong answers. Not kept. |

**Standing in.** The loop became a lock, which its own thread holds except while it sleeps. A worker that has proposed and
has nothing left, or the syncer after a sync, takes the lock and writes to the sockets itself. A thread with more work
never does, so a hot partition does not pay for the loop. This saves processor time as well as delay.

**Polling** is a real trade, and we had [turned it down once](cost-of-a-tiny-task.md) because it cost a core in every lightly
loaded cluster. Now it starts only after 32 short waits with no message over 1 KB, and only on a node with four cores. So it
costs up to a core a node while a chain of small commits runs, and nothing at rest or under bulk load. 944478a is the
version without it.

**Sending before the commit** is the only option that changes the order of magnitude, since it takes the sync off the path.
A safe form must undo a committed entry whose cause was lost with its leader, or keep followers from counting an entry until
another group's has committed. Either ties groups together that now fail apart. We did not think three or four times on one
token worth that.

With both, a hop took 0.50, 0.47 and 0.54 ms against 0.69, 0.71 and 0.65 for 0.1.0, which is 0.40 to 0.44 of PostgreSQL's in the same runs.

## What went wrong

We first measured polling, the compiler's flag and the spike as gaining nothing, and dropped them. The options had been given
to `cluster up`, whose nodes read another variable, so every variant was the same program. Only the spike gave it away, by
not being faster when it had to be. Those void runs do show the noise: one program gave 1,384 to 1,824 hops a second.

Making the loop a lock also made it cheap to ask who holds it. The network now refuses any other thread, which is how a
[race in the client](outside-check.md) became a failing test.
