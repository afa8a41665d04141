package blackboard.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Restore;
import blackboard.client.backup.BackupFile;
import blackboard.client.backup.BackupSource;
import blackboard.client.context.ClientContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatLevel;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Promotion;
import blackboard.wire.space.SpaceSpec;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A restore that keeps reading its target, and ends only when an operator promotes its space. The
 * space is then that of one point, since the standby sends only whole steps. Its jobs run one after
 * another. journal/warm-standby.md has the reasons.
 */
public final class Standby implements BackupSource {
  /**
   * The space's first version is fixed when it is made, and must be above all that the original
   * will have used. A much longer jump would pass for an accepted loss.
   */
  private static final long VERSIONS_AHEAD = 1_000_000_000;

  private static final long POLL_MILLIS = 200;

  /**
   * Listing a target costs more than a look for its next step, and is the only way to find a gap.
   */
  private static final long LIST_MILLIS = 10_000;

  /** The original has changed in a way that only a new space can follow. */
  private static final class Outdated extends RuntimeException {}

  private final Tail tail;
  private final Executor files;
  private final Consumer<String> caveats;
  private final Consumer<Point> progress;
  private final Point first;
  private final byte[] jar;
  private final List<PartitionCopy> copies;

  /** They take turns, so that many partitions of the space are at work. */
  private final ArrayDeque<Iterator<BackupFile.Part>> feeds = new ArrayDeque<>();

  /** The point that the feeds lead to. */
  private Point sending;

  private boolean isTold;
  private boolean isPromoted;
  private boolean hasSentRest;
  private long listDueMillis = Long.MIN_VALUE;
  private String lastSetback = "";

  private Standby(Tail tail, Executor files, Consumer<String> caveats, Consumer<Point> progress) {
    this.tail = tail;
    this.files = files;
    this.caveats = caveats;
    this.progress = progress;
    first = tail.state().point();
    sending = first;
    jar = tail.state().jar();
    copies = IntStream.range(0, first.spec().partitions()).mapToObj(PartitionCopy::new).toList();
    send(tail.state());
  }

  /**
   * Gives the promoted space's point.
   *
   * @param files runs what waits for the target
   * @param readers run the reads for which such a job waits, several at a time
   * @param progress hears of each point that has been sent
   */
  public static CompletableFuture<Point> run(
      ClientContext client,
      Target target,
      Restore.Wishes wishes,
      Executor files,
      Executor readers,
      Consumer<Point> progress) {
    return FileJob.on(files, () -> new Tail(new Archive(target), readers, wishes.caveats()))
        .thenCompose(tail -> fill(client, tail, wishes, files, progress));
  }

  private static CompletableFuture<Point> fill(
      ClientContext client,
      Tail tail,
      Restore.Wishes wishes,
      Executor files,
      Consumer<Point> progress) {
    var standby = new Standby(tail, files, wishes.caveats(), progress);
    return Restore.from(client, standby, wishes)
        .thenApply(_ -> standby.sending)
        .exceptionallyComposeAsync(
            failure -> {
              if (!(Futures.cause(failure) instanceof Outdated)) return failedFuture(failure);
              wishes
                  .caveats()
                  .accept(
                      "the original has another program, pause or life, so the standby is filled anew");
              return fill(client, tail, wishes, files, progress);
            },
            files);
  }

  /** A trace must begin with the tuples that its space began with, so the copy has none. */
  @Override
  public BackupFile.Head head() {
    return new BackupFile.Head(
        first.spec().untraced(), first.version() + VERSIONS_AHEAD, jar, first.cluster());
  }

  @Override
  public FormatLevel level() {
    return Archive.LEVEL;
  }

  @Override
  public boolean hasMemos() {
    return true;
  }

  @Override
  public OptionalInt replicas() {
    return OptionalInt.of(first.replicas());
  }

  @Override
  public CompletableFuture<BackupFile.Part> nextFor(OpenSpace space) {
    var next = new CompletableFuture<BackupFile.Part>();
    seek(space, next);
    return next;
  }

  /** It may wait for days, so it chains no futures. */
  private void seek(OpenSpace space, CompletableFuture<BackupFile.Part> next) {
    Futures.then(
        CompletableFuture.supplyAsync(this::nextOfFeeds, files),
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
    if (!isTold) progress.accept(sending);
    isTold = true;
    if (!isPromoted) return Optional.empty();
    if (hasSentRest) return Optional.of(new BackupFile.End());
    hasSentRest = true;
    copies.forEach(copy -> feeds.addAll(copy.rest(sending)));
    return Optional.of(sending.descent());
  }

  /** The operator's word is read first, so that a promotion has all that was saved before it. */
  private CompletableFuture<?> look(OpenSpace space) {
    ClientContext client = space.client;
    return client
        .onLoop(() -> space.partitions.pause(POLL_MILLIS))
        .thenCompose(_ -> client.map().exceptionally(_ -> client.knownMap().orElseThrow()))
        .thenAcceptAsync(map -> readOn(promotionIn(map, space), space.partitions.millis()), files);
  }

  private static Promotion promotionIn(ClusterMap map, OpenSpace space) {
    if (space.client.isClosed()) throw new Refused(Reason.UNAVAILABLE, "the client is closed");
    return map.space(space.partitions.space)
        .orElseThrow(() -> new Refused(Reason.NOT_FOUND, "the standby's space has been dropped"))
        .promotion();
  }

  private void readOn(Promotion promotion, long nowMillis) {
    try {
      if (promotion == Promotion.CAUGHT_UP
          || (promotion == Promotion.NONE && nowMillis >= listDueMillis)) {
        listDueMillis = nowMillis + LIST_MILLIS;
        tail.catchUp();
        lastSetback = "";
      } else if (promotion == Promotion.NONE && lastSetback.isEmpty()) {
        tail.advance();
      }
      isPromoted = promotion != Promotion.NONE;
    } catch (IOException e) {
      String setback =
          "the standby stays at %s: %s".formatted(tail.state().point().instant(), e.getMessage());
      if (!setback.equals(lastSetback)) caveats.accept(setback);
      lastSetback = setback;
    }
    if (tail.state().point().number() > sending.number()) send(tail.state());
  }

  private void send(Tail.State state) {
    if (!fits(state.point())) throw new Outdated();
    sending = state.point();
    isTold = false;
    for (int partition = 0; partition < copies.size(); partition++) {
      copies.get(partition).moveTo(sending, state.stores().get(partition));
    }
    feeds.addAll(copies);
  }

  /** Half of the jump is left for the versions that the original uses after its last point. */
  private boolean fits(Point point) {
    SpaceSpec was = first.spec();
    SpaceSpec is = point.spec();
    return is.program().equals(was.program())
        && Arrays.equals(is.layout(), was.layout())
        && is.pauses().rules().equals(was.pauses().rules())
        && point.version() - first.version() < VERSIONS_AHEAD / 2;
  }
}
