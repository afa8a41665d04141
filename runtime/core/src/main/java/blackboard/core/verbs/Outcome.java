package blackboard.core.verbs;

import blackboard.core.channel.OutputAnnouncer;
import blackboard.core.engine.tuples.Spot;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import java.util.List;
import java.util.Set;

/** How one attempt at a call ended. A call that must wait has changed nothing yet. */
sealed interface Outcome {
  /** The call is over, and this reply is still to be sent. */
  record Ready(Reply reply) implements Outcome {}

  /** The call needs nothing more from the queues. */
  record Answered() implements Outcome {}

  /** The call must see a finished run. */
  record AwaitsRun() implements Outcome {}

  /** The change must wait until its version is certain. */
  record AwaitsVersion() implements Outcome {}

  /** The call must first queue for these keys. */
  record AwaitsKeys(Set<Spot> spots) implements Outcome {}

  /** The write must let the older triggers at these keys go first. */
  record AwaitsTriggers(List<Spot> spots) implements Outcome {}

  /** The completion must wait until other partitions expect its outputs. */
  record AwaitsReceivers(OutputAnnouncer.Announcement announcement) implements Outcome {}

  /** The call's search must go on in a later batch. */
  record SearchesOn(Search search, Position after) implements Outcome {}
}
