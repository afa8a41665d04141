package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.Saved;
import blackboard.client.Space;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.index.MeridianSpace;
import meridian.rules.Change;
import meridian.rules.Consignment;
import meridian.rules.Delivery;
import meridian.rules.FeedEnd;
import meridian.rules.FeedMark;
import meridian.rules.Steer;

/**
 * The parameter {@code feed}, by which a topic's reader says where a request ends. The space keeps
 * that for good, so a successor's repeat is known even when its idempotency key is not.
 *
 * @param isRepeat whether an earlier reader may have sent these records
 * @param spaceName that of the space which has the earlier records. A service follows a restore,
 *     and the restored space must not take this place for its own.
 */
public record FeedPlace(FeedEnd end, boolean isRepeat, String spaceName) {
  public static final String PARAMETER = "feed";

  /** In a service's status: whether the parameter may be sent. One of 0.5.0 would refuse it. */
  public static final String IS_TAKEN = "takes_feed";

  private static final Pattern FORM =
      Pattern.compile("([0-9a-f]{1,16})-(\\d{1,18})(-again)?-in-(.+)");

  public String text() {
    return Long.toHexString(end.feed())
        + "-"
        + end.offset()
        + (isRepeat ? "-again" : "")
        + "-in-"
        + spaceName;
  }

  public static String spaceName(String cluster, int id) {
    return cluster + "." + id;
  }

  static Optional<FeedPlace> of(HttpCall call, SpaceLink link) {
    return call.query(PARAMETER)
        .map(FORM::matcher)
        .map(parts -> {
          if (!parts.matches()) {
            throw HttpError.badRequest(
                "feed must be like 1f-250-in-SPACE or 1f-250-again-in-SPACE");
          }
          if (!parts.group(4).equals(spaceName(link.clusterId(), link.space().spec().id()))) {
            throw HttpError.unavailable("this service now has another space than the feed's");
          }
          var end =
              new FeedEnd(
                  Long.parseUnsignedLong(parts.group(1), 16), Long.parseLong(parts.group(2)));
          return new FeedPlace(end, parts.group(3) != null, parts.group(4));
        });
  }

  CompletableFuture<Boolean> wasSaved(Space space) {
    return isRepeat ? isReached(space) : completedFuture(false);
  }

  /** Saves a request's rows with its place. A repeat's rows are only judged, for its reply. */
  CompletableFuture<Writer.Outcome> write(
      Space space,
      Writer.Saver saver,
      Function<Writer.Saver, CompletableFuture<Writer.Outcome>> writer) {
    return wasSaved(space)
        .thenCompose(reached -> {
          if (reached) return writer.apply((_, tuples) -> saveNothing(space, tuples));
          return MeridianSpace.has(space, Consignment.class)
              ? writeAsOneTask(space, saver, writer)
              : writeInSteps(space, saver, writer);
        });
  }

  /**
   * The rows reach their cells only in their run, behind all that was written for it. So the reply
   * waits for that run, or they could undo a request that came after it.
   */
  private CompletableFuture<Writer.Outcome> writeAsOneTask(
      Space space,
      Writer.Saver saver,
      Function<Writer.Saver, CompletableFuture<Writer.Outcome>> writer) {
    var wasBegunInSteps = new AtomicBoolean();
    Writer.Saver consigning =
        (keyed, tuples) ->
            consign(saver, keyed, tuples)
                .exceptionallyComposeAsync(
                    failure -> {
                      if (!Recall.isInvalid(failure)) return failedFuture(failure);
                      // An attempt on the rules before has used the request's key for other tuples.
                      wasBegunInSteps.set(true);
                      return saver.save(keyed, tuples);
                    },
                    Thread::startVirtualThread);
    return writer
        .apply(consigning)
        .thenCompose(
            outcome -> wasBegunInSteps.get() ? noteEnd(space, outcome) : awaitTask(space, outcome));
  }

  /** Moves the mark past a request whose rows are all saved, though none was for a cell. */
  CompletableFuture<Writer.Outcome> passedBy(Writer.Outcome outcome, Space space) {
    return space
        .async()
        .write(new FeedMark.Raise(end.feed(), end.offset()))
        .thenApply(_ -> outcome);
  }

  private CompletableFuture<Writer.Outcome> awaitTask(Space space, Writer.Outcome outcome) {
    if (Arrays.stream(outcome.runs()).allMatch(run -> run < 0)) return completedFuture(outcome);
    return isReached(space)
        .thenApply(reached -> {
          if (reached) return outcome;
          throw HttpError.unavailable(
              "the request's task has not run; see whether 'blackboard parked' lists it");
        });
  }

  private CompletableFuture<Saved> consign(
      Writer.Saver saver, AsyncSpace keyed, List<Record> tuples) {
    List<Change> changes =
        tuples.stream().flatMap(FeedPlace::changesIn).map(Change::packed).toList();
    // With no cell to name a map, the mark would move even if the next map must judge the rows.
    if (changes.isEmpty()) return saver.save(keyed, tuples);
    return saver
        .save(keyed, List.of(new Consignment(end.feed(), end.offset(), changes)))
        .thenApply(saved -> inRunOf(saved, tuples));
  }

  private static Stream<Change> changesIn(Record tuple) {
    return switch (tuple) {
      case Change change -> Stream.of(change);
      case Delivery delivery -> delivery.changes().stream();
      case Steer _ -> Stream.empty();
      default -> throw new IllegalArgumentException("no traffic: " + tuple.getClass());
    };
  }

  /**
   * For the rules of 0.6.0. A backup may come between any two of the tuples, so the request's end
   * is announced first.
   */
  private CompletableFuture<Writer.Outcome> writeInSteps(
      Space space,
      Writer.Saver saver,
      Function<Writer.Saver, CompletableFuture<Writer.Outcome>> writer) {
    return space
        .async()
        .write(FeedEnds.offer(end))
        .thenComposeAsync(_ -> writer.apply(saver), Thread::startVirtualThread)
        .thenCompose(outcome -> noteEnd(space, outcome));
  }

  private CompletableFuture<Writer.Outcome> noteEnd(Space space, Writer.Outcome outcome) {
    return space.async().write(end).thenApply(_ -> outcome);
  }

  private CompletableFuture<Boolean> isReached(Space space) {
    return FeedEnds.saved(space, end.feed()).thenApply(it -> it >= end.offset());
  }

  private static CompletableFuture<Saved> saveNothing(Space space, List<Record> tuples) {
    return space.async().write(Steer.NOTHING).thenApply(now -> inRunOf(now, tuples));
  }

  private static Saved inRunOf(Saved one, List<Record> tuples) {
    return new Saved(tuples.stream().mapToLong(_ -> one.version()).toArray());
  }
}
