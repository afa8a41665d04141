package meridian.service;

import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.client.Space;
import blackboard.web.Call;
import blackboard.web.HttpError;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import meridian.index.MeridianSpace;
import meridian.rules.FeedEnd;
import meridian.rules.Steer;

/**
 * The parameter {@code feed}, by which a topic's reader says where a request ends. The space keeps
 * that for good, so a successor's repeat is known even when its idempotency key is not.
 *
 * @param isRepeat whether an earlier reader may have sent these records
 */
public record FeedPlace(FeedEnd end, boolean isRepeat) {
  public static final String PARAMETER = "feed";

  /** In a service's status: whether the parameter may be sent. One of 0.5.0 would refuse it. */
  public static final String IS_TAKEN = "takes_feed";

  private static final Pattern FORM = Pattern.compile("([0-9a-f]{1,16})-(\\d{1,18})(-again)?");

  public String text() {
    return Long.toHexString(end.feed()) + "-" + end.offset() + (isRepeat ? "-again" : "");
  }

  static Optional<FeedPlace> of(Call call) {
    return call.query(PARAMETER)
        .map(FORM::matcher)
        .map(parts -> {
          if (!parts.matches()) {
            throw HttpError.badRequest("feed must be like 1f-250 or 1f-250-again");
          }
          var end =
              new FeedEnd(
                  Long.parseUnsignedLong(parts.group(1), 16), Long.parseLong(parts.group(2)));
          return new FeedPlace(end, parts.group(3) != null);
        });
  }

  /** Writes a request's rows and then its place. A repeat's rows are only judged, for its reply. */
  CompletableFuture<Writer.Outcome> write(
      Space space,
      Writer.Saver saver,
      Function<Writer.Saver, CompletableFuture<Writer.Outcome>> writer) {
    if (!MeridianSpace.has(space, FeedEnd.class)) {
      return writer.apply(saver);
    }
    return wasReached(space)
        .thenCompose(reached ->
            reached
                ? writer.apply((_, tuples) -> saveNothing(space, tuples))
                : writer
                    .apply(saver)
                    .thenCompose(outcome -> space.async().write(end).thenApply(_ -> outcome)));
  }

  private CompletableFuture<Boolean> wasReached(Space space) {
    return !isRepeat
        ? CompletableFuture.completedFuture(false)
        : CompletableFuture.supplyAsync(
            () ->
                space
                    .read(Match.of(FeedEnd.class).at(end.feed()))
                    .filter(saved -> saved.offset() >= end.offset())
                    .isPresent(),
            Thread::startVirtualThread);
  }

  private static CompletableFuture<Saved> saveNothing(Space space, List<Record> tuples) {
    return space
        .async()
        .write(Steer.NOTHING)
        .thenApply(now -> new Saved(tuples.stream().mapToLong(_ -> now.version()).toArray()));
  }
}
