# Whose memory is it?

The JVM says what a thread has allocated, and what the whole heap holds, but not what a thread holds. The watchdog guessed from the first
two, one piece of code at a time. So it [parked an innocent task](bugs/innocent-task-parked.md), and was
[too late for eight hoarders](bugs/hungry-queries.md).

## Stop first, judge afterwards

A task changes nothing until it commits, so stopping one wrongly need cost only time.

1. `Scales` stops every piece that has allocated much, once the heap has grown by a sixth under one of them or four fifths of it are live.
2. `Retrial` collects again when the piece has ended. What the heap lost, less all that other pieces can have held, was its own.
3. The piece runs again from that measured level, while the others that were stopped wait. It fails only if it is to blame twice in a row.

So twelve tasks that each hold an eighth of the heap all finish, one after another. Code that cannot be repeated, such as a record's constructor
under the JSON parser or a program's `define`, is not stopped on another's account at step 1, but is still judged by the old guess.

## A reserve, for when the watchdog is late

On a busy machine no thread is sure to run in time. A node with 256 MiB or more keeps a 32nd of its heap, 32 MiB at most, behind a soft
reference, which the collector clears just before any thread would run out. A program reads that reference wherever it may hoard, and
stops if it is gone. Smaller heaps keep their counters.

Counters on every heap would write to memory at each allocation, and ask the heap's size, under its lock, every 64 KB. Queries with their checks always on
would slow the rules that share their classes.

## What failed on the way

- **The level after a collection** was first read from the heap's used bytes. On a busy machine a task that littered had added tens of megabytes by
  then, and was blamed for them. It now comes from the collector's own record, and others' allocation counts from the look before their piece began.
- **A task that emits without end** was acquitted again and again, until the smallest node died. Its outputs hung on a local variable that was no longer used,
  which the interpreter keeps alive. The attempt now runs in a frame of its own.
- **One request that can never fit** clears the reserve too. Bystanders are blamed only if the heap was really full.

## Cost

A task that hoards costs four or more full collections, where it cost one or two. With 900 MB of tuples on a heap of 2.1 GB, eight kinds of hoarder were all parked in 8 s,
and the slowest write to another space took 2 s, on a machine with twice as many runnable threads as cores.

Rules pay one read of the reserve [wherever memory can pile up](bugs/streams-five-times-slower.md), and nothing in loops of arithmetic or calls of the API.
In a loop of dependent arithmetic the read could not be told from noise (1.5 ns a step either way). In Meridian's repair it falls on calls of lists and bit sets. The main job was not timed.
