package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.StoredParts;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.ServedGraph;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.Releases;
import meridian.service.FeedModel.Edge;
import meridian.service.ReleaseModel.Owed;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Maps that drop, restore and stretch roads are released under traffic, by loaders that die at each
 * step in turn. The {@link ReleaseModel} judges the edges at every step, and the leftovers.
 */
@Timeout(600)
class RandomReleasesTest {
  private static final String SERVED = "the new map is served";
  private static final String NEVER = "no step";
  private static final List<String> STEPS =
      List.of("letting the services", "carrying traffic", "switching", SERVED, "listing what");

  /** Stands for the death of a loader, which cleans nothing up. */
  private static final class Killed extends Error {}

  private final FeedRig rig = new FeedRig(Embedded.start());
  private final Random random = new Random(Long.getLong("seed", 1));
  private final ReleaseModel model = new ReleaseModel(new ChangingTown(random));
  private final HeardLeftovers heard = new HeardLeftovers();

  /** The first two are in no edition. */
  private final List<Edge> busy =
      new ArrayList<>(List.of(new Edge(1, ChangingTown.NODES), new Edge(ChangingTown.NODES, 2)));

  @TempDir Path folder;
  private boolean isMap;
  private int partitions;

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"true, 16", "false, 3"})
  void allThatWasSaidKeepsItsMeaningOrIsLeftOver(boolean isMap, int partitions) throws Exception {
    this.isMap = isMap;
    this.partitions = partitions;
    busy.addAll(anyOf(ChangingTown.ROADS, 60));
    rig.loader(partitions, _ -> {}).load(graphOf(model.town()), List.of(), false);
    rig.serve(_ -> {});
    for (String step : STEPS) {
      release(new ChangingTown(random), step);
    }
    if (!isMap) {
      put("far", busy.subList(0, 2));
      rows(busy.subList(0, 2), "reset");
      release(model.town(), SERVED);
    }
    release(new ChangingTown(random), NEVER);

    List<Owed> reported =
        heard.traffic.stream()
            .map(left -> left.row())
            .map(row -> new Owed(new Edge((int) row.from(), (int) row.to()), row.weight()))
            .toList();
    assertThat(model.owed).isNotEmpty().allMatch(one -> isAmong(one, reported));
    assertThat(reported).allMatch(one -> isAmong(one, model.owed));

    // No incident has put a switch off, so no feed of them can starve a release.
    assertThat(rig.space().readAll(Match.of(Releases.class)))
        .extracting(Releases::originChanges)
        .containsExactly(0L);
    List.copyOf(model.incidents.keySet()).forEach(this::delete);
    check();
    Catalog served = rig.space().read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
    assertThat(rig.space().readAll(Match.of(Annotations.class)))
        .noneMatch(it -> served.has(it.cell()) && !it.blocks().isEmpty());
    assertThat(rig.space().count(Match.of("NextBlocks"))).isZero();
  }

  private Graph graphOf(ChangingTown town) {
    return isMap ? town.asMap(random, folder) : town.asGraph();
  }

  /** The served edition is released without its file. */
  private void release(ChangingTown next, String lastStep) {
    boolean hasFile = !next.equals(model.town());
    List<String> ahead = new ArrayList<>(STEPS);
    Loader loader =
        rig.loader(
            partitions,
            step -> {
              if (ahead.isEmpty() || !step.startsWith(ahead.getFirst())) {
                return;
              }
              if (ahead.removeFirst().equals(SERVED) && hasFile) {
                model.switchTo(next);
              }
              check();
              sendSome(busy);
              if (step.startsWith(lastStep)) {
                throw new Killed();
              }
            });
    try {
      if (hasFile) {
        loader.load(graphOf(next), List.of(), true, heard);
      } else {
        loader.reload(this::job);
      }
      assertThat(lastStep).isEqualTo(NEVER);
    } catch (Killed _) {
      check();
    }
    // Only a missing edge that is added shows whether an incident would close it.
    List<Edge> missing = busy.stream().filter(edge -> !model.town().has(edge)).toList();
    rows(missing, "900");
    check();
    rows(missing, "reset");
  }

  private Loader.Job job(ServedGraph served) {
    return new Loader.Job(
        StoredParts.of(served.graph(), StoredParts.BLOCK_SIZE, Columns.TEMPORARY),
        List.of(),
        true,
        heard,
        Share.ALL,
        Columns.TEMPORARY,
        Optional.empty(),
        Optional.of(served.source()));
  }

  private List<Edge> anyOf(List<Edge> edges, int count) {
    return random.ints(count, 0, edges.size()).mapToObj(edges::get).toList();
  }

  private List<Edge> loaded(List<Edge> edges) {
    return edges.stream().filter(model.town()::has).toList();
  }

  private void sendSome(List<Edge> edges) {
    for (int i = 0; i < 4; i++) {
      String incident = "i" + random.nextInt(4);
      switch (random.nextInt(8)) {
        case 0 -> delete(incident);
        case 1, 2 -> put(incident, anyOf(isMap ? loaded(edges) : edges, 6));
        case 3, 4 -> rows(anyOf(edges, 6), List.of("closed", "reset", "70").get(random.nextInt(3)));
        default -> speeds(anyOf(edges, 10));
      }
    }
  }

  private void speeds(List<Edge> edges) {
    var body = new StringBuilder();
    for (Edge edge : edges) {
      int kmh = 9 * random.nextInt(6);
      model.speed(edge, kmh);
      body.append("%d,%d,%d ".formatted(edge.from(), edge.to(), kmh));
    }
    rig.ok("POST /v1/speeds", body.toString());
  }

  private void rows(List<Edge> edges, String weight) {
    var body = new StringBuilder();
    for (Edge edge : edges) {
      model.row(edge, weight);
      body.append("%d,%d,%s ".formatted(edge.from(), edge.to(), weight));
    }
    rig.ok("POST /v1/traffic?add=true", body.toString());
  }

  private void put(String name, List<Edge> edges) {
    model.incidents.put(name, edges);
    Object pairs = edges.stream().map(it -> List.of(it.from(), it.to())).toList();
    rig.ok("PUT /v1/incidents/" + name, "{\"edges\":%s}".formatted(pairs));
  }

  private void delete(String name) {
    model.incidents.remove(name);
    rig.ok("DELETE /v1/incidents/" + name, "");
  }

  private void check() {
    Map<Edge, Double> times = new HashMap<>();
    for (JsonNode row : rig.ok("GET /v1/traffic", "").path("rows")) {
      times.put(new Edge(row.get(0).asInt(), row.get(1).asInt()), row.get(2).asDouble(-1));
    }
    Map<Edge, Double> expected = model.times();
    assertThat(times).containsOnlyKeys(expected.keySet());
    assertThat(times.entrySet()).allMatch(it -> isNear(it.getValue(), expected.get(it.getKey())));
  }

  private static boolean isAmong(Owed row, List<Owed> rows) {
    return rows.stream()
        .anyMatch(it -> it.edge().equals(row.edge()) && isNear(it.millis(), row.millis()));
  }

  private static boolean isNear(double millis, double other) {
    return Math.abs(millis / other - 1) <= 0.01;
  }
}
