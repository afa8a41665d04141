# One simulator for the real nodes, and checkers that also judge real processes

## The problem

The five promises must hold under combinations of faults that real machines produce once in months. A run on
real processes manages a fault every few seconds, cannot drop unsynced writes, and cannot be repeated. And a
test that knows one program's right answer says nothing of the templates that the program does not use.

## What runs in it

| option | for | against |
|---|---|---|
| A model of the protocol | Small, and can be exhaustive. | It found the design's faults. It cannot find the code's. |
| Each layer alone, with toys around it | Fast, and failures are easy to read. Raft and the log each have one. | Most of [what the simulator found](what-the-simulator-found.md) lies between two layers. |
| **The whole node and the whole client** | No glue goes untested. | Everything must take its clock, threads and I/O as arguments. |

The client is inside on purpose. Promise 2 rests on its retries, idempotency keys and keyless takes too.

**The network behaves like TCP,** because that is what the code may rely on. Dropping single frames would
have tested a contract that nothing offers. Loss is a reset that eats a suffix. Reordering is a broken
connection's last frames arriving after its successor's first. A cut stalls one direction and tells nobody,
and a power cut closes nothing. Messages between groups do promise less, so a wrapper around each machine
loses, delays and repeats those, also to a later leader.

**A job runs whole, at one instant.** So a crash could never fall between a write and its sync. Instead each
call of the disk or of a machine counts down a fuse, and the node dies inside the call. The same fuse gives
"a crash at every step of a commit" with no hook in the product.

**Time passes when a worker reads the clock,** by up to 0.3 ms. Otherwise no batch would ever run out of time.

**Half of the seeds have none of a given small fault, and most have only a few kinds of large one.** With
everything on at once a cluster is nearly always leaderless, and little commits that could then be lost.

## What judges it

A hand-written invariant for each workload was the first plan. It is kept for the bank's total and the
relay's counters, but cannot judge a user's program. So a space can keep a trace, with a logical clock on
its chunks, and a reference interpreter replays it. That allows random programs: bodies hash all that they
see into all that they write, so one wrong input changes every later output.

The reference was written from the API's comments, not from the engine. That paid before anything ran. It
searched every choice of tuples for an enabled task, the engine's first draft tried only the oldest, and the
engine was changed.

Promises 3 and 5 are about real time, which a trace does not have. For 3, a workload names what stays the
same as rules replace a tuple, and each read must show at least what was known before it began. A general
search for a linearization was not needed, since every value is unique and only grows. For 5, the obvious
check needs each partition's placement at each instant. An *outage*, in which no two nodes can talk, needs
none, and works unchanged on real processes.

Bugs are planted by wrapping the machine, not by rewriting bytecode or by switches in the product. A wrapper
survives refactoring, and all five are caught within 3 s.

## Cost

The aim was 100,000 seeds in five minutes. A seed averages 5 simulated seconds and 17,000 events. The first
version took about 200 ms a seed, on a busy machine. A profile gave the event queue 3%, and a third to
defining the program again at each node's start, mostly generating codec classes. With codecs cached by class
and schemas shared within a seed, 16,000 seeds took 51 ms each.

## Wrong guesses

- Most early failures were the checkers'. A scan of transfers may rightly miss one that has become a
  receipt. A drained node that restarts before it has learnt of leaving may join again. A client whose every
  known address is gone cannot recover.
- One seed failed in a campaign and passed when replayed, while 300 fingerprints matched between two JVMs.
  Identity hashes were suspected for some time. The cause was a parked task's error text, which named the
  first stack frame outside the project: the command-line library's under replay, and none in a pool thread.
  Its length changed a batch's size.
- Twice a liveness bound failed and was put down to the test: 2.04 s against 2 s for a failover, and an
  image that took over a minute to copy. Both limits were eased, and both were put back on review. A flapping
  node should not have earned extra patience, and an image should not have travelled one piece a round trip.
- The simulator runs with the same JIT, and never met the compiler fault that real processes hit in their
  first 20 seconds. Neither kind of test replaces the other.
- The same text broke determinism a second time. A random guard divided by zero, and once that code was hot the
  JVM threw a shared exception with no message and no stack. Users' parked tasks would have lost their line
  in the same way, so nodes now run with `-XX:-OmitStackTraceInFastThrow`.
