package blackboard.backup;

import blackboard.core.snapshot.Differences;
import blackboard.core.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Holds all partitions of a target's newest point in memory, and moves on by whole steps. Its
 * methods block. One that fails leaves it at some point.
 */
final class Tail {
  /** A point, and its partitions. */
  record State(Point point, byte[] jar, List<Store> stores) {}

  private final Archive archive;
  private final Executor threads;
  private final Consumer<String> caveats;
  private State state;

  Tail(Archive archive, Executor threads, Consumer<String> caveats) throws IOException {
    this.archive = archive;
    this.threads = threads;
    this.caveats = caveats;
    state = download(archive, threads, caveats);
  }

  State state() {
    return state;
  }

  /** Takes the steps that follow, up to the first that is missing. It lists no files. */
  void advance() throws IOException {
    while (true) {
      Optional<Point> step = archive.stepIfAny(state.point.number() + 1);
      if (step.isEmpty()) return;
      take(step.get());
    }
  }

  /** Reaches the newest point, also past damage, or fails. */
  void catchUp() throws IOException {
    long number = state.point.number();
    List<Archive.Base> bases = archive.bases();
    // A follower may have been stopped between its first step and that step's base.
    if (bases.isEmpty() && archive.stepIfAny(0).isEmpty()) {
      throw new DamageException(archive + " has no base");
    }
    long newestBase = bases.isEmpty() ? 0 : bases.getLast().number();
    long newest = archive.stepsAfter(number).stream().reduce(newestBase, Math::max);
    try {
      while (state.point.number() < newest) take(archive.step(state.point.number() + 1));
    } catch (DamageException e) {
      if (newestBase <= state.point.number()) throw e;
      caveats.accept(e.getMessage() + ", so a later base is read");
      reload();
    }
  }

  private void take(Point step) throws IOException {
    archive.requireToFollow(step, state.point);
    if (step.isWhole()) {
      reload();
      return;
    }
    List<Point.Page> pages = new ArrayList<>();
    for (String part : step.rows().parts()) pages.addAll(archive.part(part));
    pages.addAll(step.rows().rest());
    pages.forEach(page -> Differences.apply(page.rows(), state.stores.get(page.partition())));
    for (int partition = 0; partition < state.stores.size(); partition++) {
      step.requireAsStamped(partition, state.stores.get(partition));
    }
    state = new State(step, step.jar().orElse(state.jar), state.stores);
  }

  private void reload() throws IOException {
    State newest = download(archive, threads, caveats);
    if (!newest.point.isOfSameSpace(state.point) || newest.point.number() <= state.point.number()) {
      throw new DamageException(archive + " now holds another backup");
    }
    state = newest;
  }

  private static State download(Archive archive, Executor threads, Consumer<String> caveats)
      throws IOException {
    try (var spool = new Spool()) {
      Download.Reached reached =
          new Download(archive, spool, threads).until(Optional.empty(), caveats);
      List<Store> stores = new ArrayList<>();
      for (int partition = 0; partition < reached.point().spec().partitions(); partition++) {
        stores.add(spool.rebuild(reached.point(), partition));
      }
      return new State(reached.point(), reached.jar(), stores);
    }
  }
}
