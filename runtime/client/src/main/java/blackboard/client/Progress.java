package blackboard.client;

import blackboard.wire.space.Reply;
import java.util.Optional;

/**
 * Whether no task can fire.
 *
 * @param parked how many tasks have failed and are set aside
 * @param reason unless it has finished, what the space waits for
 * @param goal unless it has finished, what {@link Space#keeping} needs to go on with this wait
 */
public record Progress(boolean finished, long parked, String reason, Optional<String> goal) {
  public Progress(boolean finished, long parked, String reason) {
    this(finished, parked, reason, Optional.empty());
  }

  static Progress of(Reply.Progress reply, Optional<String> goal) {
    return new Progress(reply.finished(), reply.parked(), reply.reason(), goal);
  }
}
