# Keeping the tools out of the product

## The problem

At 0.2.0 about 7,800 of 61,600 shipped lines were checkers, chaos, benchmarks and generators, in the same jars as the node and
the service. Nothing kept the product from using them, and it did: every short command loaded the benchmark's `Bank` to warm
up. They also closed a cycle through seven of the node's eight packages, which `ArchitectureTest` missed, as its pattern
looked only below `blackboard.core`.

## What was chosen

`tools/blackboard` and `tools/meridian` depend on the product, so the compiler refuses any use the other way. Each has a main
class that adds its commands to the product's. The launchers pick the main class and the jars by the first word.

| Option | Why not |
|---|---|
| A third launcher for the tools | `blackboard bench` and `meridian demo` are in users' scripts. |
| Find the commands with `ServiceLoader` | The launcher must choose the class path anyway, and the order of the help would be left to the jars. |
| Move Meridian's tests to the tools' module | They use the generator, which needs Meridian's `Graph`, and Maven allows no cycle even for tests. But tests belong beside their code, so they compile the tools' sources instead. |

These were judged by reading, not measured. One trap: a local cluster starts its nodes with its own class path, so `chaos`
would have handed them the tools. The launcher now names a node's jars.

## The client's own types

`await`, `stats`, `spec`, `trace` and `deploy` returned the protocol's records, so a change to a message could break a user's
program. They now return copies with the same accessors, at the cost of five small classes. Moving the records into `api`
would have saved the copies, but tied the positional codec to a public type. What servers and commands need of the protocol is
marked `@Internal`, and `ClientApiTest` refuses any other leak.

## Limits in one place

`Timings` holds the times on which a client and a partition must agree, and checks their order when it is loaded.
`PartitionLimits` derives every queue of a partition from one size. No value changed. Constants that matter to one class
alone stay beside the code that they tune.

## What the moves broke

- A mistake in a program is reported at the first line of the stack that is not the runtime's, judged by package name. When
  program loading left `wire`, users were shown `Lines.java:8` instead of their own line. Fingerprints could not see that;
  `ProgramsTest` did.
- `FormatsTest` only notices that some encoded type changed, and some 150 lines of its list had since 0.2.0. Reading them
  for stored types does not scale, so `StoredShapesTest` compares each released shape with its present reader.
