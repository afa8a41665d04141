package blackboard.tools;

import blackboard.kafka.KafkaCommand;
import blackboard.node.Main;
import blackboard.tools.bench.BenchCommand;
import blackboard.tools.chaos.ChaosCommand;
import java.util.List;
import picocli.CommandLine;

/** The {@code blackboard} command with the tools' commands added. Its help lists all. */
public final class Tools {
  private Tools() {}

  public static void main(String[] args) {
    System.exit(commandLine(args).execute(args));
  }

  public static CommandLine commandLine(String... args) {
    return Main.commandLine(
        List.of(KafkaCommand.class, BenchCommand.class, ChaosCommand.class), args);
  }
}
