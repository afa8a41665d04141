package meridian.service;

import blackboard.core.limits.Tuning;
import blackboard.net.Address;
import blackboard.node.Embedded;
import blackboard.node.process.RunningNode;
import blackboard.program.Programs;
import blackboard.wire.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Has a stopped node accept a loss of data, and starts it again. */
final class AcceptedLoss {
  private AcceptedLoss() {}

  /** Each start begins a segment of the log, so the one that is deleted holds no write. */
  static Embedded in(Path data) throws IOException {
    Embedded.start(data).close();
    try (Stream<Path> files = Files.list(data)) {
      Files.delete(
          files
              .filter(file -> file.getFileName().toString().startsWith("log-"))
              .max(Comparator.naturalOrder())
              .orElseThrow());
    }
    var accepting =
        new RunningNode.Settings(
            data,
            0,
            true,
            FormatLevel.NEWEST,
            List.of(),
            new Address("127.0.0.1", 0),
            Optional.empty(),
            "",
            "",
            "",
            2,
            512L << 20,
            true,
            Tuning.DEFAULT,
            Optional.empty());
    try (var node = RunningNode.start(accepting, Programs::load, _ -> {})) {
      node.serving().join();
    }
    return Embedded.start(data);
  }
}
