package meridian.service;

import blackboard.client.Saved;
import blackboard.client.Space;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import meridian.rules.FeedEnd;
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

  /**
   * Writes a request's rows and then its place. A repeat's rows are only judged, for its reply. A
   * backup may come between any two of those tuples, so the request's end is announced first.
   */
  CompletableFuture<Writer.Outcome> write(
      Space space,
      Writer.Saver saver,
      Function<Writer.Saver, CompletableFuture<Writer.Outcome>> writer) {
    return wasReached(space)
        .thenCompose(reached ->
            reached
                ? writer.apply((_, tuples) -> saveNothing(space, tuples))
                : space
                    .async()
                    .write(FeedEnds.offer(end))
                    .thenComposeAsync(_ -> writer.apply(saver), Thread::startVirtualThread)
                    .thenCompose(outcome -> space.async().write(end).thenApply(_ -> outcome)));
  }

  private CompletableFuture<Boolean> wasReached(Space space) {
    return !isRepeat
        ? CompletableFuture.completedFuture(false)
        : FeedEnds.saved(space, end.feed())
            .thenApply(saved -> saved.filter(it -> it.offset() >= end.offset()).isPresent());
  }

  private static CompletableFuture<Saved> saveNothing(Space space, List<Record> tuples) {
    return space
        .async()
        .write(Steer.NOTHING)
        .thenApply(now -> new Saved(tuples.stream().mapToLong(_ -> now.version()).toArray()));
  }
}
