package blackboard.kafka;

import blackboard.client.AsyncSpace;
import blackboard.client.backup.Descent;
import java.util.Optional;

/**
 * A tuple type and a topic, and the group whose processes connect them.
 *
 * @param isRestored whether the space takes the group over from one that it was restored in place
 *     of
 */
record Connection(AsyncSpace space, String type, String topic, String group, boolean isRestored) {
  String identity() {
    return beforeSpace() + Descent.nameOf(space.open.partitions) + afterSpace();
  }

  boolean succeeds(String identity) {
    return formerSpaceIn(identity).isPresent();
  }

  Optional<String> formerSpaceIn(String identity) {
    return Optional.of(identity)
        .filter(it -> isRestored && it.startsWith(beforeSpace()) && it.endsWith(afterSpace()))
        .map(it -> it.substring(beforeSpace().length(), it.length() - afterSpace().length()));
  }

  private String beforeSpace() {
    return type + " of ";
  }

  private String afterSpace() {
    return ", with the topic " + topic;
  }
}
