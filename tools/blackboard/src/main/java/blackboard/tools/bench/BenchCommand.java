package blackboard.tools.bench;

import picocli.CommandLine.Command;

/** {@code blackboard bench}. */
@Command(
    name = "bench",
    description = "Measures a cluster with a workload whose every result is checked.",
    subcommands = {
      RelayBench.Spread.class,
      RelayBench.Hot.class,
      RelayBench.Uniform.class,
      BankBench.class,
      LeaseBench.class,
      VerbsBench.class
    })
public final class BenchCommand {}
