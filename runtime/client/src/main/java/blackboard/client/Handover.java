package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.space.Found;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Brings what a take got to its caller. Whatever cannot reach it, because it has left or because
 * its record refuses a tuple, goes back to the space. Under an idempotency key it stays where a
 * repeat of the call finds it.
 */
record Handover(AsyncSpace space, int type, Taking.Outcome outcome, boolean keyed) {
  /** A plain take's tuples have no lease, and no deliveries. */
  <T, R> CompletableFuture<Boolean> give(
      Decoding.Decoded<T> decoded,
      Function<List<Leased<T>>, R> shape,
      CompletableFuture<R> caller) {
    List<Leased<T>> received = new ArrayList<>();
    List<Integer> accepted = new ArrayList<>();
    for (int i = 0; i < taken().tuples().size(); i++) {
      if (!decoded.refused().contains(i)) {
        received.add(leased(decoded.tuples().get(accepted.size()), i));
        accepted.add(i);
      }
    }
    if (keyed && !decoded.refused().isEmpty()) {
      throw new Unknown(
          Reason.INVALID,
          decoded.error() + "; repeat the call under its key, with a record that accepts it");
    }
    return giveBack(List.copyOf(decoded.refused()))
        .thenCompose(_ -> {
          if (received.isEmpty() && !decoded.refused().isEmpty()) {
            throw new Refused(Reason.INVALID, decoded.error() + "; it stays in the space");
          }
          return caller.complete(shape.apply(received))
              ? completedFuture(true)
              : giveBack(accepted);
        });
  }

  /** For when none of the tuples could be decoded. */
  CompletableFuture<Boolean> fail(Throwable failure) {
    String why = String.valueOf(Futures.cause(failure).getMessage());
    return giveBack(IntStream.range(0, taken().tuples().size()).boxed().toList())
        .thenApply(_ -> {
          throw keyed ? new Unknown(Reason.UNAVAILABLE, why) : new Refused(Reason.UNAVAILABLE, why);
        });
  }

  private Reply.Taken taken() {
    return outcome.delivered().taken();
  }

  private <T> Leased<T> leased(T tuple, int index) {
    if (taken().leases().isEmpty()) return new Leased<>(tuple, "", 0);
    var held = new Tokens.Leasehold(space.open.partitions.space, taken().leases().get(index));
    return new Leased<>(
        tuple,
        Tokens.write(held, space.open.partitions),
        outcome.delivered().deliveries().get(index));
  }

  private CompletableFuture<Boolean> giveBack(List<Integer> indexes) {
    if (keyed || indexes.isEmpty()) return completedFuture(true);
    Function<RequestId, Request.Change> change;
    if (taken().leases().isEmpty()) {
      List<Position> places = outcome.delivered().places();
      List<Found> tuples =
          indexes.stream().map(i -> new Found(places.get(i), taken().tuples().get(i))).toList();
      change = id -> new Request.GiveBack(id, type, tuples);
    } else {
      List<Lease> leases = indexes.stream().map(taken().leases()::get).toList();
      change = id -> new Request.Renew(id, leases, 0);
    }
    return space
        .open
        .client
        .onLoop(() ->
            space.open.partitions.change(
                outcome.partition(), change, Reply.class, Timings.IDEMPOTENCY_MILLIS))
        .handle((_, failure) -> {
          if (failure == null) return true;
          throw new Unknown(
              Reason.UNAVAILABLE,
              "a taken tuple could not be returned: " + Futures.cause(failure).getMessage());
        });
  }
}
