package blackboard.node.cluster;

import blackboard.core.health.Health;
import blackboard.node.command.CommandException;
import blackboard.wire.control.CreationRequest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** {@code cluster create}: it repeats its request until there is a cluster, or its time is over. */
record Creator(Probe probe, Consumer<String> progress) {
  private static final long CALL_MILLIS = 15_000;
  private static final long RETRY_MILLIS = 500;

  /** Says whether it made the cluster, rather than found one. */
  boolean run(Deadline deadline) {
    List<String> nodes = probe.seeds();
    String told = "";
    for (int attempt = 0; probe.health().isEmpty(); attempt++) {
      Optional<String> objection =
          CreationRequest.send(
                  nodes.get(attempt % nodes.size()),
                  (address, request) -> probe.node(address, request, CALL_MILLIS))
              .join();
      if (objection.isEmpty()) {
        awaitRest(deadline);
        return true;
      } else if (!deadline.pause(RETRY_MILLIS)) {
        throw new CommandException(
            "cannot create a cluster: "
                + probe.mismatches(nodes).stream()
                    .findFirst()
                    .map(Probe.Mismatch::line)
                    .orElse(objection.get())
                + "; every --join address must answer and know of no cluster, and credentials must"
                + " include member.p12");
      } else if (!objection.get().equals(told)) {
        told = objection.get();
        progress.accept("Waiting, because " + told);
      }
    }
    return false;
  }

  /** The waiting nodes ask to join several times within each pause. */
  private void awaitRest(Deadline deadline) {
    while (true) {
      boolean hasTime = deadline.pause(2 * RETRY_MILLIS);
      if (probe.health().filter(Health::isAtRest).isPresent()) {
        return;
      } else if (!hasTime) {
        throw new CommandException("the new cluster is not whole yet; see 'cluster status'");
      }
    }
  }
}
