package blackboard.client.takes;

import static blackboard.wire.space.TakeStep.NONE;
import static blackboard.wire.space.TakeStep.UNFIT;
import static blackboard.wire.space.TakeStep.WAIT;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Match;
import blackboard.client.context.OpenSpace;
import blackboard.client.idempotency.Replay;
import blackboard.client.reads.Hints;
import blackboard.client.reads.LookingRound;
import blackboard.client.reads.Reads;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Outages;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.transport.Router;
import blackboard.client.typing.ResolvedMatch;
import blackboard.client.typing.Types;
import blackboard.wire.space.Away;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.TakeStep;
import blackboard.wire.space.Timings;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

  /**
   * What was taken, and where. Only {@link Reply.Handed} and {@link Reply.Delivered} have tuples.
   *
   * @param kept present if a tuple may be too large to go back in a call
   */
  record TakeOutcome(int partition, Reply reply, Optional<Partitions.KeptReply> kept) {
    TakeOutcome(int partition, Reply reply) {
      this(partition, reply, Optional.empty());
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
