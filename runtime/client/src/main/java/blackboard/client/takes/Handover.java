package blackboard.client.takes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Internal;
import blackboard.client.Leased;
import blackboard.client.context.OpenSpace;
import blackboard.client.context.OpenTakes;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.Decoding;
import blackboard.wire.FormatChange;
import blackboard.wire.space.Away;
import blackboard.wire.space.Found;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TakeId;
import blackboard.wire.space.TakenTuples;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a take or a lease got, on its way to whoever asked. Its holder says how many tuples have
 * arrived there, and all others go back as they were, with those that the record refused. Under an
 * idempotency key they stay where a repeat of the call finds them, and are confirmed only if all
 * have arrived.
 */
@Internal
public final class Handover<T> implements OpenTakes.Undecided {
  /** What follows a return. */
  private enum Then {
    GO_ON,
    EARMARK,
    DOUBT,
    END
  }

  /** Takes those of some tuples that still lie where they were, unchanged. */
  interface Retake {
    CompletableFuture<Handover<?>> of(List<Found> tuples);
  }

  private final OpenSpace space;
  private final int type;
  private final Retake retake;
  private final TakeOutcome outcome;
  private final boolean keyed;
  private final List<Leased<T>> tuples = new ArrayList<>();

  /** For each of those, its index in the reply. */
  private final List<Integer> indexes = new ArrayList<>();

  private final int takenCount;
  private final Prolonging prolonging = new Prolonging();
  private boolean decided;

  /** The indexes in the reply of those that went back before the decision. */
  private final BitSet wentBack = new BitSet();

  private CompletableFuture<Boolean> goingBack = completedFuture(true);

  /** What was on offer when it was set down. */
  private List<Found> setDown = List.of();

  private boolean isPickedUp;

  /** The take that has those again. */
  private @Nullable Handover<?> successor;

  /** Completes if the client is being closed before the holder has decided. */
  final CompletableFuture<Boolean> hurried = new CompletableFuture<>();

  /** Completes once the partition knows what was kept, or need not. */
  final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  Handover(OpenSpace space, int type, TakeOutcome outcome, boolean keyed, Retake retake) {
    this.retake = retake;
    this.space = space;
    this.type = type;
    this.outcome = outcome;
    this.keyed = keyed;
    takenCount = outcome.tuples().size();
    if (outcome.reply() instanceof Reply.Handed handed && takenCount > 0) {
      prolonging.start(space.partitions, outcome.partition(), type, handed.handover());
      var _ = ended.whenComplete((_, _) -> prolonging.goOnFor(0));
    }
    outcome
        .kept()
        .ifPresent(kept -> {
          var _ = ended.whenComplete((_, _) -> kept.over().complete(true));
        });
  }

  void fill(Decoding.Decoded<T> decoded) {
    for (int i = 0; i < takenCount; i++) {
      if (!decoded.refused().contains(i)) {
        tuples.add(leased(decoded.tuples().get(indexes.size()), i));
        indexes.add(i);
      }
    }
  }

  /** A plain take's tuples have no lease, and no deliveries. */
  public List<Leased<T>> leased() {
    return List.copyOf(tuples);
  }

  public List<T> tuples() {
    return tuples.stream().map(Leased::tuple).toList();
  }

  /** Whether what is not kept goes back. */
  public boolean canGiveBack() {
    return !keyed;
  }

  /** Whether keys, snapshots and runs wait for the decision. */
  public boolean holdsOthersUp() {
    return outcome.reply() instanceof Reply.Handed && takenCount > 0;
  }

  /** For a holder that is sure to decide: the partition waits for that, however long it takes. */
  public synchronized void prolong() {
    if (!decided) prolonging.goOnFor(Long.MAX_VALUE);
  }

  /** For a holder that will keep what it has offered, but may not say so soon. */
  public synchronized void stopProlonging() {
    var _ = goingBack.whenComplete((_, _) -> prolonging.goOnFor(0));
  }

  /** Runs an action if the client is about to close, and so needs the decision within seconds. */
  public void onClosing(Runnable action) {
    var _ = hurried.thenRun(action);
  }

  /**
   * For a holder whose decision depends on a reader: no more than the first so many tuples will be
   * kept, and the others go back now.
   */
  public synchronized void offer(int count) {
    BitSet rest = allBut(count);
    if (!decided && !rest.isEmpty()) {
      wentBack.or(rest);
      goingBack = inTurn(rest, Then.GO_ON);
    }
  }

  /**
   * For a holder whose reader is slow: all that is on offer goes back, so that it holds nothing up.
   * Other takes pass over it, and it can be kept only after {@link #pickUp}.
   */
  public synchronized void setDown() {
    BitSet rest = allBut(0);
    if (!decided && !isPickedUp && holdsOthersUp() && !rest.isEmpty()) {
      setDown = rest.stream().mapToObj(outcome.found()::get).toList();
      wentBack.or(rest);
      goingBack = inTurn(rest, Then.EARMARK);
    }
  }

  /**
   * Takes again what was set down, if anything, and sets nothing down from now on. False if any of
   * it has changed or gone.
   */
  public synchronized CompletableFuture<Boolean> pickUp() {
    isPickedUp = true;
    List<Found> wanted = setDown;
    return wanted.isEmpty()
        ? completedFuture(true)
        : goingBack
            .thenCompose(_ -> retake.of(wanted))
            .thenApply(this::adopt)
            .exceptionally(_ -> false);
  }

  private synchronized boolean adopt(Handover<?> again) {
    if (decided || again.takenCount < setDown.size()) {
      again.keep(0);
      return false;
    }
    IntStream.range(0, again.takenCount).forEach(again.indexes::add);
    successor = again;
    return true;
  }

  /** Keeps the first so many tuples. Only the first call counts, and one must come soon. */
  public synchronized void keep(int count) {
    if (!decided) {
      decided = true;
      prolonging.goOnFor(Timings.CALL_MILLIS);
      if (successor != null) successor.keep(count);
      Futures.pipe(inTurn(allBut(count), Then.END), ended);
    }
  }

  /** Whether its partition lists the tuples if it is never told that they arrived. */
  public boolean canBeInDoubt() {
    return outcome.reply() instanceof Reply.Delivered it
        ? it.unconfirmed().isPresent()
        : holdsOthersUp();
  }

  /**
   * For a holder that may not know for long: what is on offer is listed now, and holds nothing up.
   */
  public synchronized void doubt() {
    if (successor != null) {
      successor.doubt();
    } else if (!decided && holdsOthersUp() && canBeInDoubt()) {
      prolonging.goOnFor(0);
      goingBack = inTurn(new BitSet(), Then.DOUBT);
    }
  }

  /** For a holder that will never know whether the tuples arrived. They fall into doubt. */
  public synchronized void leaveInDoubt() {
    if (!decided) {
      decided = true;
      if (successor != null) successor.leaveInDoubt();
      Futures.pipe(goingBack, ended);
    }
  }

  /** Keeps none, and completes once they are back. */
  public CompletableFuture<Boolean> keepNone() {
    keep(0);
    return ended.copy();
  }

  private BitSet allBut(int count) {
    var rest = new BitSet();
    rest.set(0, takenCount);
    indexes.subList(0, count).forEach(rest::clear);
    rest.andNot(wentBack);
    return rest;
  }

  /** A return that came after the handover's end would be late. */
  private CompletableFuture<Boolean> inTurn(BitSet returned, Then then) {
    CompletableFuture<Boolean> earlier = goingBack;
    return Futures.ended(List.of(earlier))
        .thenCompose(_ -> giveBack(returned, then))
        .exceptionally(failure -> {
          throw new Unknown(
              Reason.UNAVAILABLE,
              "a taken tuple could not be returned: " + Futures.cause(failure).getMessage());
        })
        .thenCompose(_ -> earlier);
  }

  private CompletableFuture<Reply> giveBack(BitSet returned, Then then) {
    if (outcome.reply() instanceof Reply.Handed handed && takenCount > 0) {
      List<Away> back = returned.stream().mapToObj(handed.tuples()::get).toList();
      if (outcome.kept().isEmpty() || back.isEmpty()) {
        return sendEnd(handed, back, then, OptionalLong.empty());
      }
      List<Away> bare = back.stream().map(it -> it.withBytes(new byte[0])).toList();
      return sendEnd(handed, bare, then, OptionalLong.of(outcome.kept().get().sequence()))
          .exceptionallyCompose(failure ->
              Futures.isRefusal(failure, Reason.EXPIRED)
                  ? sendEnd(handed, back, then, OptionalLong.empty())
                  : CompletableFuture.failedFuture(failure));
    }
    if (outcome.reply() instanceof Reply.Delivered it
        && it.unconfirmed().isPresent()
        && then == Then.END
        && returned.isEmpty()
        && wentBack.isEmpty()) {
      return space.client.onLoop(() -> confirm(it.unconfirmed().get()));
    }
    if (outcome.reply() instanceof Reply.Delivered it && !keyed && !returned.isEmpty()) {
      List<Lease> leases = returned.stream().mapToObj(it.taken().leases()::get).toList();
      return space.client.onLoop(() ->
          space.partitions.change(
              outcome.partition(),
              id -> new Request.Renew(id, leases, Request.Renew.UNDELIVERED),
              Reply.class,
              Timings.RETRY_CHANGE_MILLIS));
    }
    return completedFuture(outcome.reply());
  }

  private CompletableFuture<Reply> confirm(TakeId take) {
    Partitions partitions = space.partitions;
    if (!outcome.hasMoved() || !space.client.level().has(FormatChange.PARTED_TAKES)) {
      return partitions.changeUntilAnswered(
          outcome.partition(), (id, _) -> new Request.Confirm(id, take));
    }
    var tuples = TakenTuples.of(take, outcome.tuples());
    return partitions
        .onAll(it ->
            partitions.changeUntilAnswered(it, (id, _) -> new Request.ConfirmSome(id, tuples)))
        .thenApply(List::getFirst);
  }

  private CompletableFuture<Reply> sendEnd(
      Reply.Handed handed, List<Away> back, Then then, OptionalLong take) {
    return space.client.onLoop(() ->
        space.partitions.changeUntilAnswered(
            outcome.partition(),
            (id, isOld) ->
                new Request.EndHandover(
                    id,
                    handed.handover(),
                    type,
                    back,
                    then == Then.END,
                    take,
                    isOld,
                    then == Then.EARMARK,
                    then == Then.DOUBT)));
  }

  private Leased<T> leased(T tuple, int index) {
    if (!(outcome.reply() instanceof Reply.Delivered it) || it.taken().leases().isEmpty()) {
      return new Leased<>(tuple, "", 0);
    }
    var held = new Tokens.Leasehold(space.partitions.space, it.taken().leases().get(index));
    return new Leased<>(tuple, Tokens.write(held, space.partitions), it.deliveries().get(index));
  }

  @Override
  public void hurry() {
    hurried.complete(true);
  }
}
