# Why a command takes a third of a second

## Problem

`./blackboard count` took 510 to 650 ms on a quiet set of cores, and a second or more on busy ones, for a verb that takes 3 ms.
The JVM itself starts in 23 ms. A profile showed a chain of code that runs once: picocli (120 ms), the protocol's codecs (45),
checking and loading the program (90), and Jackson, with 3,700 classes loaded. The compiler threads used more processor time than all the rest.

## Options

The machine was shared, so each table is one interleaved run, in ms, and only its own rows compare.

| Overloaded cores | Fastest of 7 | Processor time |
|---|--:|--:|
| As it was | 614 | 1,650 |
| Codecs, the loader and Jackson warmed on other threads while picocli parses | 519 | 1,605 |
| ... and a dynamic class archive | 373 | 1,267 |
| ... or JDK 25's AOT cache | 355 | 1,156 |
| ... or that cache without class linking | 390 | 1,371 |

| Overloaded cores, with the warming | Median of 7 | Processor time |
|---|--:|--:|
| No archive | 1,069 | 1,336 |
| Dynamic archive | 964 | 1,015 |
| **... and one compiler thread** | **681** | **766** |
| ... and four times the compile thresholds | 688 | 753 |
| ... or no bytecode verification | 654 | 787 |
| AOT cache and one compiler thread | 624 | 782 |

On 16 quiet cores the archive gave less: 476 to 427 ms, and the AOT cache 377. The serial collector gave 14 ms there, and would
clash with a collector that the user names.

The wrong guess was that the AOT cache would give several times, as it does for other programs. picocli is compiled for
Java 5, and the cache leaves out such classes. Rewriting its jar with stack maps gave 421 to 355 ms, which is not worth shipping an
altered library. Generated codecs, their method handles and the program's own classes cannot be cached at all.

The dynamic archive won over the AOT cache because it loads a class only when asked. So one archive can come from a
rehearsal that also holds a node and the compiler, and serves every short command. The cache loads all that it holds, 45 ms for one
command's classes, so it would need a training run for each command against a live cluster.

## When the archive is made

| Option | Outcome |
|---|---|
| In the build | Four seconds on every rebuild, and a release does not know its user's JDK. |
| `-XX:+AutoCreateSharedArchive` | Trained by whatever runs first, which may be `--help`; and commands that start together write one file. |
| Record the first real command, then rename the file | The launcher could not `exec`, so killing it would leave a `take` running. |
| **A rehearsal in the background, once** | Chosen. A folder named after the JDK and the jars is the lock, and the file is renamed when whole. |

It was tried in a read-only release as another user, with no home folder, with three first commands at once, with ZGC and
other flags that do not fit the archive, and with a truncated and a junk archive. Each printed only its answer.

A resident helper process would give tens of milliseconds. It was not built: HTTP already gives that, without a hidden daemon.
