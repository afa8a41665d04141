package blackboard.client;

import blackboard.wire.space.Reply;

/**
 * A state of a space that can be read.
 *
 * @param version in a space that works in runs, the run; -1 while there is none
 * @param parked how many tasks had failed and were set aside when it closed
 */
public record Version(long version, long parked) {
  static Version of(Reply.Version reply) {
    return new Version(reply.version(), reply.parked());
  }
}
