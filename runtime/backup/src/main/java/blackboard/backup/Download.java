package blackboard.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and checks all the pages that lead to one point, before any cluster is asked to restore
 * it. It never settles for an earlier point than the one that was asked for.
 */
final class Download {
  /** Each read of a remote target takes tens of milliseconds, and a chain has thousands. */
  private static final int SMALL_READS_AHEAD = 8;

  /** These take megabytes each, of a heap that is sized for the space. */
  private static final int LARGE_READS_AHEAD = 3;

  private static final int SMALL_BYTES = 1 << 20;

  private static final Instant NEWEST = Instant.MAX;

  record Reached(Point point, byte[] jar) {}

  private interface FileReader<N, T> {
    T read(N name) throws IOException;
  }

  private final Archive archive;
  private final Spool spool;
  private final Executor threads;
  private @Nullable Reached reached;

  Download(Archive archive, Spool spool, Executor threads) {
    this.archive = archive;
    this.spool = spool;
    this.threads = threads;
  }

  /** The newest whole point that can be read, without its rows. */
  static Reached head(Archive archive) throws IOException {
    @Nullable DamageException damage = null;
    for (Archive.Base base : archive.bases().reversed()) {
      try {
        return ofWhole(archive.base(base));
      } catch (DamageException e) {
        damage = Objects.requireNonNullElse(damage, e);
      }
    }
    if (damage != null) throw damage;
    return ofWhole(firstStepIfWhole(archive).orElseThrow(() -> noBase(archive)));
  }

  private static Reached ofWhole(Point whole) {
    return new Reached(whole, whole.jar().orElseThrow());
  }

  private static IOException noBase(Archive archive) {
    return new IOException(archive + " holds no base of a continuous backup");
  }

  /** The newest point, or the one that stands for an instant. */
  Reached until(Optional<Instant> at, Consumer<String> caveats) throws IOException {
    return until(at.orElse(NEWEST), caveats);
  }

  private Reached until(Instant limit, Consumer<String> caveats) throws IOException {
    List<Archive.Base> bases = archive.bases();
    @Nullable DamageException damage = null;
    for (Archive.Base base : bases.reversed()) {
      if (Instant.ofEpochMilli(base.epochMillis()).isAfter(limit)) continue;
      try {
        spool.clear();
        add(archive.base(base));
        if (damage != null) caveats.accept(damage.getMessage() + ", so an earlier base is used");
        return followSteps(limit, bases);
      } catch (DamageException e) {
        // The follower deletes a base that a later one has made needless.
        if (!archive.bases().contains(base)) return until(limit, caveats);
        damage = Objects.requireNonNullElse(damage, e);
      }
    }
    Optional<Point> first = firstStepIfWhole(archive).filter(it -> !it.instant().isAfter(limit));
    if (damage == null && first.isPresent()) {
      // A follower was stopped between its first step and that step's base.
      add(first.get());
      return followSteps(limit, bases);
    }
    if (damage != null) {
      throw new IOException(
          damage.getMessage() + ", and no earlier state is good" + laterStates(limit, bases));
    }
    if (bases.isEmpty()) throw noBase(archive);
    throw new IOException(
        "%s has no state as early as %s; its oldest is of %s"
            .formatted(archive, limit, Instant.ofEpochMilli(bases.getFirst().epochMillis())));
  }

  private static Optional<Point> firstStepIfWhole(Archive archive) throws IOException {
    return archive.stepIfSound(0).filter(Point::isWhole);
  }

  private Reached followSteps(Instant limit, List<Archive.Base> bases) throws IOException {
    var steps = stepsUpTo(archive.lastNumber(reached().point.number(), bases));
    try {
      // Times rise by whole milliseconds, so no step can follow one that is so near the limit.
      while (steps.hasNext() && !reached().point.instant().plusMillis(1).isAfter(limit)) {
        Point step = steps.next();
        archive.requireToFollow(step, reached().point);
        if (step.instant().isAfter(limit)) {
          requireBeforeGap(limit, step);
          return reached();
        }
        add(step);
      }
      if (!limit.equals(NEWEST)) requireBeforeEnd(limit);
      return reached();
    } catch (DamageException e) {
      Instant good = reached().point.instant();
      throw new IOException(
          "%s; the last good state before it is of %s, so restore with --at %s%s"
              .formatted(e.getMessage(), good, good, laterStates(limit, bases)),
          e);
    }
  }

  private void requireBeforeGap(Instant limit, Point end) throws IOException {
    Point start = reached().point;
    if (limit.isAfter(start.standsUntil(end))) {
      throw new IOException(
          "the changes around %s were not saved; restore the state before them with --at %s, or the one after with --at %s"
              .formatted(limit, start.instant(), end.instant()));
    }
  }

  private void requireBeforeEnd(Instant limit) throws IOException {
    Point newest = reached().point;
    if (limit.isAfter(newest.standsUntil())) {
      throw new IOException(
          "the changes up to %s have not been saved; restore the newest state with --at %s, or without --at"
              .formatted(limit, newest.instant()));
    }
  }

  private static String laterStates(Instant limit, List<Archive.Base> bases) {
    return bases.stream()
        .map(it -> Instant.ofEpochMilli(it.epochMillis()))
        .filter(limit::isBefore)
        .findFirst()
        .map(it -> ". States from " + it + " on do not need that file")
        .orElse("");
  }

  /** Has the spool's pages follow a point that the caller holds. */
  void startAt(Reached held) {
    reached = held;
  }

  /** If it fails, it has {@linkplain #reached reached} some earlier step. */
  void followUpTo(long lastNumber) throws IOException {
    var steps = stepsUpTo(lastNumber);
    while (steps.hasNext()) follow(steps.next());
  }

  void follow(Point step) throws IOException {
    archive.requireToFollow(step, reached().point);
    add(step);
  }

  private Ahead<Long, Point> stepsUpTo(long lastNumber) {
    return new Ahead<>(
        LongStream.rangeClosed(reached().point.number() + 1, lastNumber).iterator(),
        archive::step,
        step -> step.rows().bytes() < SMALL_BYTES);
  }

  private void add(Point point) throws IOException {
    var parts = new Ahead<>(point.rows().parts().iterator(), archive::part, _ -> false);
    while (parts.hasNext()) spool.add(parts.next());
    spool.add(point.rows().rest());
    spool.endPoint(point.isWhole());
    reached = new Reached(point, point.jar().orElseGet(() -> reached().jar));
  }

  Reached reached() {
    return Objects.requireNonNull(reached);
  }

  /** Reads files in order, a few ahead of their use. */
  private final class Ahead<N, T> {
    private final Iterator<N> names;
    private final FileReader<N, T> reader;
    private final Predicate<T> isSmall;
    private final ArrayDeque<CompletableFuture<T>> begun = new ArrayDeque<>();
    private int width = LARGE_READS_AHEAD;

    Ahead(Iterator<N> names, FileReader<N, T> reader, Predicate<T> isSmall) {
      this.names = names;
      this.reader = reader;
      this.isSmall = isSmall;
    }

    boolean hasNext() {
      return names.hasNext() || !begun.isEmpty();
    }

    T next() throws IOException {
      while (names.hasNext() && begun.size() < width) {
        N name = names.next();
        begun.add(FileJob.on(threads, () -> reader.read(name)));
      }
      try {
        T file = begun.remove().join();
        width = isSmall.test(file) ? SMALL_READS_AHEAD : LARGE_READS_AHEAD;
        return file;
      } catch (CompletionException e) {
        if (e.getCause() instanceof UncheckedIOException it) throw it.getCause();
        throw e;
      }
    }
  }
}
