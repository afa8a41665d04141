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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and checks all the pages that lead to one point, before any cluster is asked to restore
 * it. It never settles for an earlier point than the one that was asked for.
 */
final class Download {
  /** Each read of a remote target takes tens of milliseconds, and a chain has thousands. */
  private static final int READS_AHEAD = 8;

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

  /** The newest point that is not after an instant. */
  Reached until(Optional<Instant> at, Consumer<String> caveats) throws IOException {
    Instant limit = at.orElse(Instant.MAX);
    List<Archive.Base> bases = archive.bases();
    @Nullable DamageException damage = null;
    for (Archive.Base base : bases.reversed()) {
      if (Instant.ofEpochMilli(base.epochMillis()).isAfter(limit)) continue;
      try {
        add(archive.base(base));
        if (damage != null) caveats.accept(damage.getMessage() + ", so an earlier base is used");
        return followSteps(limit, base.number(), bases);
      } catch (DamageException e) {
        damage = Objects.requireNonNullElse(damage, e);
      }
    }
    Optional<Point> first = firstStepIfWhole().filter(it -> !it.instant().isAfter(limit));
    if (damage == null && first.isPresent()) {
      // A follower was stopped between its first step and that step's base.
      add(first.get());
      return followSteps(limit, 0, bases);
    }
    if (damage != null) {
      throw new IOException(
          damage.getMessage() + ", and no earlier state is good" + laterStates(limit, bases));
    }
    throw new IOException(
        bases.isEmpty()
            ? archive + " holds no base of a continuous backup"
            : "%s has no state as early as %s; its oldest is of %s"
                .formatted(archive, limit, Instant.ofEpochMilli(bases.getFirst().epochMillis())));
  }

  private Optional<Point> firstStepIfWhole() throws IOException {
    try {
      return Optional.of(archive.step(0)).filter(Point::isWhole);
    } catch (DamageException _) {
      return Optional.empty();
    }
  }

  private Reached followSteps(Instant limit, long after, List<Archive.Base> bases)
      throws IOException {
    long lastNumber =
        LongStream.concat(
                archive.stepsAfter(after).stream().mapToLong(it -> it),
                bases.stream().mapToLong(Archive.Base::number))
            .max()
            .orElse(after);
    var steps =
        new Ahead<>(LongStream.rangeClosed(after + 1, lastNumber).iterator(), archive::step);
    try {
      // Times rise by whole milliseconds, so no step can follow one that is so near the limit.
      while (steps.hasNext() && !reached().point.instant().plusMillis(1).isAfter(limit)) {
        Point step = steps.next();
        archive.requireToFollow(step, reached().point);
        if (step.instant().isAfter(limit)) break;
        add(step);
      }
      return reached();
    } catch (DamageException e) {
      Instant good = reached().point.instant();
      throw new IOException(
          "%s; the last good state before it is of %s, so restore with --at %s%s"
              .formatted(e.getMessage(), good, good, laterStates(limit, bases)),
          e);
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

  private void add(Point point) throws IOException {
    if (point.isWhole()) spool.clear();
    var parts = new Ahead<>(point.rows().parts().iterator(), archive::part);
    while (parts.hasNext()) spool.add(parts.next());
    spool.add(point.rows().rest());
    reached = new Reached(point, point.jar().orElseGet(() -> reached().jar));
  }

  private Reached reached() {
    return Objects.requireNonNull(reached);
  }

  /** Reads files in order, a few ahead of their use. */
  private final class Ahead<N, T> {
    private final Iterator<N> names;
    private final FileReader<N, T> reader;
    private final ArrayDeque<CompletableFuture<T>> begun = new ArrayDeque<>();

    Ahead(Iterator<N> names, FileReader<N, T> reader) {
      this.names = names;
      this.reader = reader;
    }

    boolean hasNext() {
      return names.hasNext() || !begun.isEmpty();
    }

    T next() throws IOException {
      while (names.hasNext() && begun.size() < READS_AHEAD) {
        N name = names.next();
        begun.add(FileJob.on(threads, () -> reader.read(name)));
      }
      try {
        return begun.remove().join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof UncheckedIOException it) throw it.getCause();
        throw e;
      }
    }
  }
}
