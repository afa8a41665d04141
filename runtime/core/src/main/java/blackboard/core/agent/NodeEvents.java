package blackboard.core.agent;

import blackboard.wire.access.Grants;
import java.util.List;
import java.util.Optional;

/** What the process around a node hears, on the loop thread. */
public interface NodeEvents {
  /** The node knows its id and answers calls. */
  void serving(int id);

  /** The node has been drained or removed, and is no longer a member. It should stop. */
  void left();

  /** The cluster has gone on without the node, which now joins it as a new one. */
  default void departed(int oldId) {
    log("node " + oldId + " is no longer a member, so this machine joins as a new node");
  }

  /** The node cannot go on, for a reason in words for a user. It should stop. */
  void failed(String message);

  /** A taker has given tuples back to a leader here, after its take had become final. */
  default void returnedLate(int tuples) {}

  /** These are the named tokens now. It may hear the same again. */
  default void grants(Grants grants) {}

  /** Asks the process what is amiss with its certificates, in words for a user. */
  default List<String> certificateWarnings() {
    return List.of();
  }

  /** The digest of the owner's token, if any token's holder may see it. */
  default Optional<String> ownersDigest() {
    return Optional.empty();
  }

  /** Something that an operator may want in the node's log. */
  void log(String message);

  /** Runs a job on the loop, once the lines so far would outlast a power cut. */
  default void syncLog(Runnable then) {
    then.run();
  }
}
