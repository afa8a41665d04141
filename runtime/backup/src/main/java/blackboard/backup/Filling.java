package blackboard.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.backup.Download.Reached;
import blackboard.backup.HeldSpace.News;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Restore;
import blackboard.client.backup.BackupFile;
import blackboard.client.backup.BackupSource;
import blackboard.client.backup.HiddenSpace;
import blackboard.client.context.ClientContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Promotion;
import blackboard.wire.space.SpaceSpec;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The parts of one hidden space of a {@link Standby}, which end when it is promoted. The space is
 * then that of one point, since only whole stretches are sent. Its jobs run one after another.
 */
final class Filling implements BackupSource {
  /**
   * The space's first version is fixed when it is made, and must be above all that the original
   * will have used. A much longer jump would pass for an accepted loss.
   */
  private static final long VERSIONS_AHEAD = 1_000_000_000;

  private static final long POLL_MILLIS = 200;
  private static final long CHECK_MILLIS = 10_000;
  private static final Codec<SpaceSpec> SPECS = Codec.of(SpaceSpec.class);

  /** The point whose settings the space is made with. */
  final Reached first;

  private final ClientContext client;
  private final HeldSpace held;
  private final Restore.Wishes wishes;
  private final OptionalInt earlierSpace;
  private final Consumer<Point> progress;
  private final List<PartitionCopy> copies = new ArrayList<>();

  /** They take turns, so that many partitions of the space are at work. */
  private final ArrayDeque<Iterator<BackupFile.Part>> feeds = new ArrayDeque<>();

  private final ArrayDeque<CompletableFuture<?>> onTheirWay = new ArrayDeque<>();
  private OptionalInt spaceId = OptionalInt.empty();
  private long checkDueMillis = Long.MIN_VALUE;
  private boolean isUntold;
  private boolean isPromoted;
  private boolean hasSentRest;

  Filling(
      ClientContext client,
      HeldSpace held,
      Reached first,
      Restore.Wishes wishes,
      OptionalInt earlierSpace,
      Consumer<Point> progress) {
    this.client = client;
    this.held = held;
    this.first = first;
    this.wishes = wishes;
    this.earlierSpace = earlierSpace;
    this.progress = progress;
    held.partitions().forEach(HeldPartition::noteNothingSent);
    if (held.reached().isPresent()) send();
  }

  /** The hidden space's id, once it is ready for parts. */
  OptionalInt space() {
    return spaceId;
  }

  @Override
  public OptionalInt replaces() {
    return earlierSpace;
  }

  /** A trace must begin with the tuples that its space began with, so the copy has none. */
  @Override
  public BackupFile.Head head() {
    Point point = first.point();
    return new BackupFile.Head(
        point.spec().untraced(),
        point.version() + VERSIONS_AHEAD,
        first.jar(),
        point.cluster(),
        point.isProtected());
  }

  @Override
  public boolean wasProtected(BackupFile.Head head) {
    return held.point().isProtected();
  }

  @Override
  public FormatLevel level() {
    return first.point().level();
  }

  @Override
  public boolean hasMemos() {
    return true;
  }

  @Override
  public OptionalInt replicas() {
    return OptionalInt.of(first.point().replicas());
  }

  @Override
  public boolean outlasts(Throwable failure) {
    return Setbacks.mayPass(failure, client);
  }

  @Override
  public void waitsFor(Refused refusal) {
    held.say("the standby waits for its cluster: " + refusal.getMessage());
  }

  @Override
  public void sending(CompletableFuture<?> part) {
    onTheirWay.removeIf(it -> it.state() == CompletableFuture.State.SUCCESS);
    onTheirWay.add(part);
  }

  @Override
  public CompletableFuture<BackupFile.Part> nextFor(OpenSpace space) {
    spaceId = OptionalInt.of(space.partitions.space);
    var next = new CompletableFuture<BackupFile.Part>();
    seek(space, next);
    return next;
  }

  /** It may wait for days, so it chains no futures. */
  private void seek(OpenSpace space, CompletableFuture<BackupFile.Part> next) {
    Futures.then(
        CompletableFuture.supplyAsync(this::nextOfFeeds, client.background),
        next,
        part -> {
          if (part.isPresent()) next.complete(part.get());
          else Futures.then(look(space), next, _ -> seek(space, next));
        });
  }

  private Optional<BackupFile.Part> nextOfFeeds() {
    for (Iterator<BackupFile.Part> feed; (feed = feeds.poll()) != null; ) {
      if (feed.hasNext()) {
        feeds.add(feed);
        return Optional.of(feed.next());
      }
    }
    if (!isPromoted) return Optional.empty();
    if (hasSentRest) return Optional.of(new BackupFile.End());
    hasSentRest = true;
    copies.forEach(copy -> feeds.addAll(copy.rest(held.point())));
    return Optional.of(held.point().descent());
  }

  /** The operator's word is read first, so that a promotion has all that was saved before it. */
  private CompletableFuture<?> look(OpenSpace space) {
    return Futures.all(onTheirWay.stream().map(it -> it.thenApply(_ -> true)).toList())
        .thenCompose(_ -> client.onLoop(() -> tellOrPause(space)))
        .thenCompose(_ -> client.map().exceptionally(_ -> client.knownMap().orElseThrow()))
        .thenCompose(map -> {
          ClusterMap.Space hidden = hiddenIn(map, space);
          return isIntact(space, hidden.spec())
              .thenCompose(
                  isSo -> isSo ? readOn(space, hidden.promotion(), map) : completedFuture(true));
        });
  }

  private CompletableFuture<Boolean> readOn(OpenSpace space, Promotion word, ClusterMap map) {
    return held.fetchFor(word)
        .map(end -> client.onLoop(() -> briefly(end, space)))
        .orElse(completedFuture(true))
        .thenRunAsync(() -> moveOn(word, map.level()), client.background)
        .thenApply(_ -> true);
  }

  /**
   * False while that is unknown, so the lag grows in an outage even if there is nothing to send.
   */
  private CompletableFuture<Boolean> isIntact(OpenSpace space, SpaceSpec hidden) {
    if (space.partitions.millis() < checkDueMillis) return completedFuture(true);
    return Futures.either(
        HiddenSpace.requireIntact(space, hidden.firstVersion()),
        _ -> {
          checkDueMillis = space.partitions.millis() + CHECK_MILLIS;
          return completedFuture(true);
        },
        failure -> {
          if (!Futures.isRefusal(failure, Reason.UNAVAILABLE)) return failedFuture(failure);
          waitsFor((Refused) Futures.cause(failure));
          return completedFuture(false);
        });
  }

  /** After a point the next may be there already. */
  private CompletableFuture<Boolean> tellOrPause(OpenSpace space) {
    if (!isUntold) return space.partitions.pause(POLL_MILLIS).thenApply(_ -> true);
    isUntold = false;
    progress.accept(held.point());
    return completedFuture(true);
  }

  private static CompletableFuture<Boolean> briefly(CompletableFuture<?> end, OpenSpace space) {
    return CompletableFuture.anyOf(end, space.partitions.pause(POLL_MILLIS)).thenApply(_ -> true);
  }

  /** It finds out now what would otherwise fail the promotion. */
  private ClusterMap.Space hiddenIn(ClusterMap map, OpenSpace space) {
    if (client.isClosed()) throw new Refused(Reason.UNAVAILABLE, "the client is closed");
    ClusterMap.Space hidden =
        map.space(space.partitions.space)
            .orElseThrow(
                () -> new Refused(Reason.UNAVAILABLE, "the cluster has dropped its space"));
    if (map.roll().spent().mayOverlap(hidden.spec())) {
      throw new Refused(Reason.EXPIRED, "a dropped space may have had its versions");
    }
    return hidden;
  }

  private void moveOn(Promotion word, FormatLevel level) {
    News news;
    try {
      news = held.moveOn(word, level);
    } catch (IOException e) {
      // The rows are between two points, so this must not pass for a setback of the target.
      throw new IllegalStateException("cannot read the temporary folder: " + e.getMessage(), e);
    }
    if (news == News.NONE) return;
    if (!fits(held.point())) {
      throw new Refused(Reason.EXPIRED, "the original has another program, setting or life");
    }
    isPromoted = news == News.PROMOTED;
    send();
  }

  private void send() {
    if (copies.isEmpty()) held.partitions().forEach(it -> copies.add(new PartitionCopy(it)));
    copies.forEach(it -> it.moveTo(held.point()));
    feeds.addAll(copies);
    isUntold = true;
  }

  /** Half of the jump is left for the versions that the original uses after its last point. */
  private boolean fits(Point is) {
    Point was = first.point();
    return is.isOfSameSpace(was)
        && Arrays.equals(SPECS.encode(is.spec().settings()), SPECS.encode(was.spec().settings()))
        && (wishes.replicas().isPresent() || is.replicas() == was.replicas())
        && is.version() - was.version() < VERSIONS_AHEAD / 2;
  }
}
