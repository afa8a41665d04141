package blackboard.core.agent;

import blackboard.core.log.Identity;
import blackboard.wire.Envelope;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Redeems the {@link CleanStopNote} in a starting node's folder. If the keeper does not answer, the
 * node starts unsure and goes on asking.
 */
public final class Redemption {
  private static final long FIRST_ANSWER_MILLIS = 1000;
  private static final long ANSWER_MILLIS = 3000;
  private static final long RETRY_MILLIS = 250;

  private final NodeParts parts;
  private final Lineage lineage;
  private final Supplier<Optional<Agent>> agent;

  /** Names this process to the keeper. It is never saved here, so no copy of the folder has it. */
  private final long claim;

  private boolean closed;

  public Redemption(NodeParts parts, Lineage lineage, Supplier<Optional<Agent>> agent) {
    this.parts = parts;
    this.lineage = lineage;
    this.agent = agent;
    claim = parts.random().nextLong();
  }

  /** Runs a job after the first attempt, so that the replicas usually open sure. */
  public void start(Runnable then) {
    CleanStopNote.NOTE
        .read(parts.storage())
        .ifPresentOrElse(pledge -> ask(pledge, FIRST_ANSWER_MILLIS, then), then);
  }

  public void close() {
    closed = true;
  }

  private void ask(CleanStopNote pledge, long timeoutMillis, Runnable then) {
    if (waiting(pledge).isEmpty()) {
      CleanStopNote.NOTE.delete(parts.storage());
      then.run();
      return;
    }
    Identity self = parts.storage().identity().orElseThrow();
    var request = new NodeRequest.RedeemStopToken(self.node(), pledge.token(), claim);
    DirectCall.make(
        parts.network(),
        OptionalInt.of(pledge.keeper()),
        agent.get().flatMap(it -> it.address(pledge.keeper())).orElse(pledge.address()),
        new Envelope.ToNode(1, self.cluster(), Codec.of(NodeRequest.class).encode(request)),
        timeoutMillis,
        body -> {
          if (!closed) {
            heed(pledge, body.map(Codec.of(NodeReply.class)::decode));
            then.run();
          }
        });
  }

  private void heed(CleanStopNote pledge, Optional<NodeReply> reply) {
    if (!(reply.orElse(null) instanceof NodeReply.Redeemed(boolean isGranted))) {
      later(() -> ask(pledge, ANSWER_MILLIS, () -> {}));
      return;
    }
    CleanStopNote.NOTE.delete(parts.storage());
    String verdict =
        isGranted
            ? "has vouched that this folder is the latest"
            : "cannot vouch for this folder, so its replicas are unsure until they catch up";
    parts.events().log("node " + pledge.keeper() + " " + verdict);
    if (isGranted) {
      reinstate(pledge);
    }
  }

  private void reinstate(CleanStopNote pledge) {
    for (Lineage.Descent it : waiting(pledge)) {
      agent
          .get()
          .map(Agent::host)
          .filter(host -> host.isOpen(it.group()))
          .ifPresentOrElse(
              host -> host.reinstate(it.group(), it.sureBootId()),
              () -> parts.storage().group(it.group()).reinstate(it.sureBootId()));
    }
    // A replica that has a leader is left to that one, which may yet fail.
    if (!waiting(pledge).isEmpty()) {
      later(() -> reinstate(pledge));
    }
  }

  /** The pledged replicas that have not been sure since. */
  private List<Lineage.Descent> waiting(CleanStopNote pledge) {
    Set<Long> pledged = Set.copyOf(pledge.sureBootIds());
    return lineage.intact().stream().filter(it -> pledged.contains(it.sureBootId())).toList();
  }

  private void later(Runnable job) {
    parts
        .network()
        .schedule(
            RETRY_MILLIS,
            () -> {
              if (!closed) {
                job.run();
              }
            });
  }
}
