package blackboard.client.takes;

import blackboard.client.transport.Partitions;
import blackboard.wire.space.Away;
import blackboard.wire.space.Found;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What was taken, and where. Only {@link Reply.Handed} and {@link Reply.Delivered} have tuples.
 *
 * @param kept present if a tuple may be too large to go back in a call
 * @param hasMoved whether a restore may have parted the reply from its tuples in doubt
 */
record TakeOutcome(
    int partition, Reply reply, Optional<Partitions.KeptReply> kept, boolean hasMoved) {
  TakeOutcome(int partition, Reply reply) {
    this(partition, reply, Optional.empty(), false);
  }

  TakeOutcome moved() {
    return new TakeOutcome(partition, reply, kept, true);
  }

  List<byte[]> tuples() {
    return switch (reply) {
      case Reply.Handed handed -> handed.tuples().stream().map(Away::bytes).toList();
      case Reply.Delivered delivered -> delivered.taken().tuples();
      default -> List.of();
    };
  }

  long bytes() {
    return tuples().stream().mapToLong(tuple -> tuple.length).sum();
  }

  /** For a call without a key, whose reply says where each tuple lay. */
  List<Found> found() {
    List<Position> places =
        reply instanceof Reply.Handed handed
            ? handed.tuples().stream().map(Away::position).toList()
            : ((Reply.Delivered) reply).taken().leases().stream().map(Lease::position).toList();
    List<byte[]> tuples = tuples();
    return IntStream.range(0, tuples.size())
        .mapToObj(i -> new Found(places.get(i), tuples.get(i)))
        .toList();
  }
}
