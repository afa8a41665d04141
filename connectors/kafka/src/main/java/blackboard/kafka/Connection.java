package blackboard.kafka;

import blackboard.client.AsyncSpace;
import blackboard.node.command.CommandException;
import blackboard.topics.OwnedPartition;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** A tuple type and a topic, and the group whose processes connect them. */
record Connection(AsyncSpace space, String type, String topic, String group) {
  /**
   * It differs for a space that has the same name after a drop or a restore, or in another cluster.
   */
  String identity() {
    return "%s of space %d in cluster %x, with the topic %s"
        .formatted(type, space.open.partitions.space, space.open.partitions.cluster(), topic);
  }

  /** Notes what the group is for. Sharing it with another connection would split the records. */
  void claim(OwnedPartition partition) {
    String note = partition.inherited.map(OffsetAndMetadata::metadata).orElse("");
    if (!note.isEmpty() && !note.equals(identity())) {
      throw new CommandException(
          "the group %s has served %s, and this is %s. Use another --group; after a restore, see docs/kafka.md"
              .formatted(group, note, identity()));
    }
    partition.announce(identity());
  }
}
