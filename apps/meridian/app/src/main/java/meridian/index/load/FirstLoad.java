package meridian.index.load;

import blackboard.client.Match;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.graph.Columns;
import meridian.graph.Origin;
import meridian.index.build.Assembly;
import meridian.index.build.Builder;
import meridian.index.build.Depot;
import meridian.index.build.Register;
import meridian.index.traffic.TrafficBatch;
import meridian.rules.BuildStart;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;

/**
 * Loads a graph into a space that serves none, or goes on with such a load. The catalog is written
 * only once all else is in a finished run, so until then the space answers nothing.
 */
final class FirstLoad implements Depot {
  /** A smaller graph is someone trying things out, who would rather not wait. */
  private static final int LEAST_EDGES_TO_TRY = 200_000;

  private static final int TRIAL_RUNS = 300;
  private static final int MOST_RETRIES = 3;

  private final Space space;
  private final LoadRight tenure;
  private final Upload uploads;

  FirstLoad(Space space, LoadRight tenure) {
    this.space = space;
    this.tenure = tenure;
    uploads = new Upload(tenure::write);
  }

  void run(Assembly.Plan plan, List<Origin> origins, Columns columns, Consumer<String> progress) {
    var register = new Register(plan.overview().parts(), origins, 0, columns);
    Optional<Catalog> catalog = new Assembly(plan, register, this, progress).build(0);
    space.freshVersion();
    if (catalog.isEmpty()) {
      return;
    }
    tenure.close();
    if (plan.overview().edgeCount() >= LEAST_EDGES_TO_TRY) {
      progress.accept("trying out the rules");
      new TrialRuns(plan.overview(), rows -> TrafficBatch.of(rows, register), uploads, space)
          .run(TRIAL_RUNS);
    }
    mendFailures();
    if (hasLostData(space)) {
      throw new BadInputException(
          "the graph is not served, because a loss of data was accepted during this load; load it again");
    }
    uploads.whole(
        List.of(new BuildStart(0, space.spec().firstVersion()), plan.overview().geography(0)));
    tenure.finish(catalog.get());
  }

  /** Such a load cannot go on, since it takes any cell that it finds for a finished subtree. */
  static boolean hasLostData(Space space) {
    return space.spec().lossesBefore(space.freshVersion().version()) > 0;
  }

  /** On a busy machine a task may fail for its time alone. While one is parked, no lookup works. */
  private void mendFailures() {
    for (int retries = 0; space.freshVersion().parked() > 0; retries++) {
      tenure.check();
      if (retries == MOST_RETRIES) {
        throw new BadInputException(
            "the graph is not served, because tasks keep failing; 'blackboard parked' says why");
      }
      space.retryAll();
    }
  }

  @Override
  public <T> T save(long[] cells, Function<Consumer<Record>, T> maker) {
    tenure.check();
    return uploads.all(maker);
  }

  @Override
  public Optional<Builder.Finished> find(long cell) {
    long key = Names.key(cell);
    return space
        .read(Match.of(Places.class).at(key))
        .map(places -> {
          tenure.check();
          space.freshVersion();
          Shape shape = space.read(Match.of(Shape.class).at(key)).orElseThrow();
          Clique clique =
              space.readAll(Match.of(Clique.class).at(key)).stream()
                  .filter(one -> one.of() == cell)
                  .findAny()
                  .orElseThrow();
          long[] names = shape.vertices();
          long[] boundary = Arrays.copyOfRange(names, shape.own(), names.length);
          return new Builder.Finished(
              new Edit.Reshaped(cell, boundary, shape.open(), clique.times()),
              shape.site().firstCell(),
              places);
        });
  }

  @Override
  public Stream<Places> places(int part, int parts) {
    space.freshVersion();
    return space.scan(Match.of(Places.class), part, parts);
  }
}
