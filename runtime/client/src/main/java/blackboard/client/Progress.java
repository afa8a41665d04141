package blackboard.client;

import blackboard.wire.space.Reply;

/**
 * Whether no task can fire.
 *
 * @param parked how many tasks have failed and are set aside
 * @param reason unless it has finished, what the space waits for
 */
public record Progress(boolean finished, long parked, String reason) {
  static Progress of(Reply.Progress reply) {
    return new Progress(reply.finished(), reply.parked(), reply.reason());
  }
}
