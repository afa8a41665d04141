package blackboard.core.control;

import blackboard.core.control.ControlState.Jar;
import java.util.List;
import java.util.Optional;

/** Gets the jars of lost entries back from the leader's node, which fetches every space's. */
final class LostJars {
  private final ControlMachine.NodesJars source;
  private volatile boolean isReading;
  private volatile Optional<Jar> read = Optional.empty();
  private int turn;

  LostJars(ControlMachine.NodesJars source) {
    this.source = source;
  }

  /** Gives the jar that has been found since the last beat, or else looks for one more. */
  Optional<Jar> beat(ControlState state) {
    if (isReading) {
      return Optional.empty();
    }
    List<String> lost = state.programsWithoutJar();
    Optional<Jar> found = read.filter(jar -> lost.contains(jar.program()));
    read = Optional.empty();
    if (found.isEmpty() && !lost.isEmpty()) {
      turn = (turn + 1) % lost.size();
      String program = lost.get(turn);
      isReading = true;
      source.read(
          program,
          bytes -> {
            read = bytes.map(it -> new Jar(program, it));
            isReading = false;
          });
    }
    return found;
  }
}
