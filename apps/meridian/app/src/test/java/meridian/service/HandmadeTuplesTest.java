package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Backup;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Deployment;
import blackboard.client.Mirror;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.program.Schema;
import blackboard.program.WritersLimit;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.Handmade;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Release;
import meridian.index.traffic.Segment;
import meridian.osm.GridTown;
import meridian.osm.OpenStreetMap;
import meridian.rules.HalfShut;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a feed writes at a node, and not through a service. Every tier has cells here. */
@Timeout(180)
class HandmadeTuplesTest {
  private static final int SIDE = 14;

  /** Stands for the death of a loader, which cleans nothing up. */
  private static final class Killed extends Error {}

  private final FeedRig rig = new FeedRig(Embedded.start());
  private final HeardLeftovers heard = new HeardLeftovers();
  @TempDir Path folder;

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void noTupleThatAFeedMayWriteFailsATaskOrChangesAnotherRoad() throws Exception {
    load(16, true, _ -> {});
    rig.serve(_ -> {});
    rig.ok("POST /v1/origins", "depot,1,99999 depot,7007,99999");
    List<String> before = answers();

    var random = new SplittableRandom(1);
    Runnable feed =
        () -> {
          for (int round = 0; round < 10; round++) {
            writeHandmade(random);
          }
          assertThat(answers()).isEqualTo(before);
        };
    feed.run();
    load(
        16,
        true,
        step -> Optional.of(feed).filter(_ -> step.equals("switching")).ifPresent(Runnable::run));

    assertThat(answers()).isEqualTo(before);
    assertThat(heard.traffic).isEmpty();
  }

  private void writeHandmade(SplittableRandom random) {
    Space space = rig.space();
    WritersLimit limit =
        Schema.of(MeridianSpace.rules(space.spec()), null).writersLimit().orElseThrow();
    try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
      long[] ids =
          random.longs(20, 0, SIDE).map(it -> GridTown.node(it, random.nextInt(SIDE))).toArray();
      List<Record> tuples =
          Release.read(
              mirror,
              view -> {
                var handmade =
                    new Handmade(
                        RoadIndex.of(view),
                        ids,
                        MeridianSpace.blueprint(space.spec()).doors(),
                        random.split());
                Segment road = RoadIndex.of(view).segment(1, 2);
                return Stream.of(
                        handmade.draw(), handmade.stampedAndReset(road.tails()[0], road.heads()[0]))
                    .flatMap(List::stream)
                    .toList();
              });
      tuples.stream().filter(limit::allowsWriteOf).forEach(space::write);
    }
    space.freshVersion();
    assertThat(space.parked(1).tasks()).isEmpty();
  }

  private List<String> answers() {
    String all = "1,14,13001,13014,7007,3004";
    return Stream.of(
            "/v1/table?from=%s&to=%s".formatted(all, all),
            "/v1/route?from=1&to=13014",
            "/v1/route?origin=depot&to=13001",
            "/v1/traffic",
            "/v1/isochrone?from=0.006,0.006&seconds=60",
            "/table/v1/driving/0.0005,0;0.012,0.0115;0.003,0.009?annotations=duration")
        .map(target -> rig.ok("GET " + target, "").toString().replaceAll("\"run\":\\d+", ""))
        .map(answer -> answer + counts())
        .toList();
  }

  private String counts() {
    rig.ok("GET /route/v1/driving/0.0005,0;0.012,0.0115;0,0.013?steps=true", "");
    return List.of(
            rig.ok("GET /v1/roads?box=0,0,0.014,0.014", "").path("roads").size(),
            rig.ok("GET /v1/reach?origin=depot", "").path("vertices").size())
        .toString();
  }

  @Test
  void aSpaceThatIsMadeWithDoorsTakesNoTrafficPastThem() throws Exception {
    load(16, true, _ -> {});
    rig.serve(_ -> {});

    assertOnlyDoorsTakeTraffic();
  }

  @Test
  void norDoesOneThatGainsThemOrIsRestoredWithoutItsTiers() throws Exception {
    load(16, false, _ -> {});
    rig.serve(_ -> {});
    String run = rig.ok("POST /v1/traffic", "2,3,7", "Idempotency-Key", "before").toString();
    load(16, true, _ -> {});

    assertOnlyDoorsTakeTraffic();
    rig.ok("POST /v1/traffic", "2,3,8", "Idempotency-Key", "after");
    assertThat(rig.ok("POST /v1/traffic", "2,3,7", "Idempotency-Key", "before")).hasToString(run);
    assertThat(rig.changes()).contains("[2,3,8]");

    Backup.save(rig.node.client(), FeedRig.SPACE, folder.resolve("backup"));
    rig.node.client().drop(FeedRig.SPACE);
    Restore.from(folder.resolve("backup"), rig.node.client(), Optional.empty(), OptionalInt.of(5));
    load(5, false, _ -> {});
    rig.serve(_ -> {});
    assertOnlyDoorsTakeTraffic();
  }

  /** The second load asks for no tiers, but its map's number is past that of the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseLoaderDiesAsItGainsThem(boolean beforeTheSwitch) throws Exception {
    load(16, false, _ -> {});
    rig.serve(_ -> {});
    String last = beforeTheSwitch ? "switching" : "the new map is served";
    Consumer<String> dying =
        step -> {
          if (step.startsWith(last)) {
            throw new Killed();
          }
        };
    assertThatThrownBy(() -> load(16, true, dying)).isInstanceOf(Killed.class);
    if (beforeTheSwitch) {
      rig.ok("POST /v1/traffic", "2,3,7");
      assertThat(rig.changes()).contains("[2,3,7]");
      load(16, false, _ -> {});
    }

    assertOnlyDoorsTakeTraffic();
  }

  @Test
  void aRequestThatWasPartlySavedBeforeTheDoorsIsFinishedByItsRepeat() throws Exception {
    load(16, false, _ -> {});
    rig.serve(_ -> {});
    String request = "1,2,7\n13013,13014," + HalfShut.REFUSED_WEIGHT;
    rig.node.client().deploy(FeedRig.SPACE, HalfShut.class, Deployment.DEFAULT);
    rig.send("POST /v1/traffic", request, "Idempotency-Key", "half");
    assertThat(rig.changes()).containsExactly("[1,2,7]");
    rig.ok("POST /v1/traffic", "1,2,8");
    load(16, true, _ -> {});

    rig.ok("POST /v1/traffic", request, "Idempotency-Key", "half");

    assertThat(rig.changes()).containsExactlyInAnyOrder("[1,2,8]", "[13013,13014,77]");
  }

  private void assertOnlyDoorsTakeTraffic() {
    Space space = rig.space();
    try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
      List<TrafficRow> closure = List.of(new TrafficRow(1, 2, TrafficRow.CLOSED));
      List<Record> bare = Release.read(mirror, it -> RoadIndex.of(it).traffic(closure).tuples());
      assertThatThrownBy(() -> space.write(bare))
          .isInstanceOf(Refused.class)
          .hasMessageContaining("services");
    }
    rig.ok("POST /v1/traffic", "1,2,5");
    assertThat(rig.changes()).contains("[1,2,5]");
  }

  private void load(int partitions, boolean tiers, Consumer<String> progress) {
    Path file =
        GridTown.of(SIDE, "")
            .restriction("restriction=no_left_turn", "from:w0 via:n14 to:w1013")
            .write(folder);
    Graph town = OpenStreetMap.read(file);
    var parts = StoredParts.of(town, 16, Columns.TEMPORARY);
    rig.loader(partitions, progress)
        .load(
            new Loader.Job(
                parts, List.of(), true, heard, Share.ALL, Columns.TEMPORARY, Optional.of(tiers)),
            new CellTree.Sizes(4, 2, 800));
  }
}
