package blackboard.kafka;

import blackboard.client.AsyncSpace;

/** A tuple type and a topic, and the group whose processes connect them. */
record Connection(AsyncSpace space, String type, String topic, String group) {
  /**
   * It differs for a space that has the same name after a drop or a restore, or in another cluster.
   */
  String identity() {
    return "%s of space %d in cluster %x, with the topic %s"
        .formatted(type, space.open.partitions.space, space.open.partitions.cluster(), topic);
  }
}
