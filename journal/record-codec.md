# One codec for tuples, messages and disk records

## Problem

Rows are stored packed and become records only around a task's body, so a tiny task decodes and
encodes several records. At a few hundred nanoseconds a task, the codec has about 15 ns a record.
The records come from a program's own class loader and are often private, so generated code cannot
name them. The same codec carries every message, and a small node must start quickly.

## Options

A record of two longs, 1,024 values in a loop, best of 40 rounds, in ns. AMD EPYC, JDK 25, with
other work on the machine.

| | C2 and ZGC: write | read | C1 and SerialGC: write | read |
|---|---|---|---|---|
| Reflection over fields | 18.8 | 62.5 | 23.4 | 60.4 |
| Composed method handles in instance fields | 9.5 | 24.3 | 12.7 | 55.9 |
| **A hidden class with handles as constants** | **6.7** | **17.8** | 11.7 | 54.1 |

The hidden class won. It is written with the JDK's class-file API in one file, and holds a getter
for each field and the constructor as static finals. The first codec in a process takes 25 ms and
the next one 6 ms, so the cases of a sealed interface are compiled only when one is first used. A
record with a 256 KB array encodes at 51 GB/s, no slower than `System.arraycopy` of the same bytes
(34 GB/s), and decodes at 21 GB/s, allocation included.

The guess that generated code would also help under C1 was wrong: all three read at 54 to 60 ns.
What they share is a constructor called through a handle. Nodes that run only C1 are the small ones
of a very large local cluster, so this was left.

## The format

- Integers are zigzag varints, except in a record that holds an array. Such rows are logged as
  byte-range patches, and one integer growing by a byte would shift the whole array.
- Whether a tuple type is fixed-width is stored in the space's layout and not derived from the
  record. Otherwise appending an array field would change how the older fields are read.
- Messages are strict: missing or extra bytes are an error. Only tuples get defaults for missing
  fields and ignore extra ones. One lenient rule for both would let a cut message read as zeros.
- Every list element takes at least a byte, even an empty record, so a count can be checked against
  the input before anything is allocated.
- Fields are read directly and not through accessors, which a record may override. Encoding
  therefore runs none of the program's code; decoding runs its constructor.
