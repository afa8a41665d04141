package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.graph.Columns;
import meridian.graph.Origin;
import meridian.graph.StoredParts;
import meridian.index.MeridianSpace;
import meridian.index.Standings;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.CarryOver;
import meridian.index.release.Leftovers;
import meridian.osm.GridTown;
import meridian.osm.MapText;
import meridian.osm.OpenStreetMap;
import meridian.rules.Blueprints;
import meridian.rules.FeedMark;
import meridian.rules.FeedTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class CarryOverTest {
  private static final String OTHER = "other";
  private static final int SIDE = 14;

  private final FeedRig rig = new FeedRig(Embedded.start());
  @TempDir Path folder;

  @AfterEach
  void stop() {
    rig.close();
  }

  /** The rig serves only one name, so the traffic goes to another space and comes back. */
  @Test
  void aSpaceInAnOldLayoutLosesNothingOnItsWayToANewOne() throws Exception {
    Space old = load(FeedRig.SPACE, Blueprints.TALL_PAIRED_WITH_DOORS, SIDE, 4);
    rig.serve(_ -> {});
    Instant observed = Instant.now().minusSeconds(60);
    rig.ok("POST /v1/origins", "depot,1,99999 depot,7007,99999");
    rig.ok("POST /v1/traffic?add=true", "1,2,7 2,3,9 2,3,closed 3,4,closed 1,13014,50 13,14,11");
    rig.ok("POST /v1/speeds?ttl=300", "5,6,3 6,7,0");
    rig.ok("POST /v1/speeds?observed_at=" + observed, "7,8,4 8,9,0");
    rig.ok("PUT /v1/incidents/crash", "{\"edges\":[[3,4],[4,5]],\"ttl\":300}");
    rig.ok("PUT /v1/incidents/works", "{\"edges\":[[9,10]]}");
    old.write(new FeedMark.Raise(77, 5));
    List<String> before = answers();
    Match<FeedTime> age = Match.of(FeedTime.class).where(FeedTime::kind, FeedTime.SAVED);
    while (old.count(age) == 0) Thread.sleep(50);

    Space other = load(OTHER, Blueprints.WITHOUT_TIERS, SIDE, 9);
    CarryOver.run(rig.node.client(), old, other, _ -> {});
    assertThat(other.count(age)).isOne();
    rig.node.client().drop(FeedRig.SPACE);
    Space next = load(FeedRig.SPACE, Blueprints.TALL, SIDE, 2);
    CarryOver.run(rig.node.client(), other, next, _ -> {});
    CarryOver.run(rig.node.client(), other, next, _ -> {});
    rig.serve(_ -> {});

    assertThat(answers()).isEqualTo(before);
    assertThat(next.readAll(Match.of(FeedMark.class))).containsExactly(new FeedMark(77, 5));
    List<String> lasting = rig.changes().stream().filter(it -> it.startsWith("[7,8,")).toList();
    rig.ok("POST /v1/speeds?observed_at=" + observed.minusSeconds(9), "7,8,40");
    rig.ok("POST /v1/speeds", "8,9,4");
    rig.ok("POST /v1/traffic", "2,3,open");
    rig.node.advance(Duration.ofMinutes(6));
    assertThat(rig.incidents()).containsExactly("works");
    assertThat(rig.changes())
        .hasSize(8)
        .containsAll(lasting)
        .contains("[1,2,7]", "[2,3,9]", "[3,4,\"closed\"]", "[1,13014,50]", "[9,10,\"closed\"]")
        .anyMatch(row -> row.matches("\\[8,9,\\d+]"));
  }

  @Test
  void aSecondAttemptUndoesWhatTheFeedHasSinceUndone() throws Exception {
    Space old = load(FeedRig.SPACE, Blueprints.WITHOUT_TIERS, SIDE, 9);
    Space next = load(OTHER, Blueprints.TALL, SIDE, 4);
    rig.serve(_ -> {});
    rig.ok("POST /v1/origins", "depot,1,99999 yard,2,99999");
    rig.ok("POST /v1/traffic?add=true", "1,2,7 2,3,closed 1,13014,50 13,14,11");
    rig.ok("PUT /v1/incidents/works", "{\"edges\":[[9,10]]}");
    assertThatThrownBy(() -> CarryOver.run(rig.node.client(), next, old, _ -> {}))
        .hasMessageContaining("would erase");
    CarryOver.run(rig.node.client(), old, next, _ -> {});
    rig.ok("POST /v1/traffic?add=true", "1,2,reset 2,3,open 1,13014,reset");
    rig.ok("DELETE /v1/incidents/works", "");
    rig.ok("DELETE /v1/origins/yard", "");
    List<String> before = answers();

    CarryOver.run(rig.node.client(), old, next, _ -> {});

    rig.serve(OTHER, false, _ -> {});
    assertThat(answers()).isEqualTo(before);
    assertThat(Standings.origins(next)).extracting(Origin::name).containsExactly("depot");
  }

  @Test
  void aGraphWithTheSameCountsAndPlacesButOtherEdgesIsRefused() {
    List<Space> spaces =
        Stream.of(1, 2)
            .map(end -> {
              var map = new MapText().node(1, 0, 0, "").node(2, 1, 0, "").node(3, 0, 1, "");
              map.way(1, "highway=primary", 1, 2).way(2, "highway=primary", 3, end);
              var cluster = rig.node.client();
              new Loader(cluster, OTHER + end, Deployment.withPartitions(2), _ -> {})
                  .load(map.read(folder), List.of(), false);
              return MeridianSpace.open(cluster, cluster.find(OTHER + end).orElseThrow());
            })
            .toList();
    assertThatThrownBy(
            () -> CarryOver.run(rig.node.client(), spaces.get(0), spaces.get(1), _ -> {}))
        .hasMessageContaining("graphs");
  }

  @Test
  void anotherGraphIsRefused() {
    Space one = load(FeedRig.SPACE, Blueprints.WITHOUT_TIERS, SIDE, 9);
    Space other = load(OTHER, Blueprints.WITHOUT_TIERS, SIDE + 1, 9);

    assertThatThrownBy(() -> CarryOver.run(rig.node.client(), one, other, _ -> {}))
        .hasMessageContaining("graphs");
  }

  private List<String> answers() {
    String all = "1,5,9,14,13001,13014,7007";
    return Stream.concat(
            rig.changes().stream().sorted(),
            Stream.of(
                    "/v1/table?from=%s&to=%s".formatted(all, all),
                    "/v1/route?origin=depot&to=13001",
                    "/v1/incidents")
                .map(it -> rig.ok("GET " + it, "").toString().replaceAll("\"run\":\\d+", "")))
        .toList();
  }

  private Space load(String name, Blueprints layout, int side, int leaf) {
    Path file =
        GridTown.of(side, "")
            .restriction("restriction=no_left_turn", "from:w0 via:n14 to:w1013")
            .write(folder);
    var parts = StoredParts.of(OpenStreetMap.read(file), 16, Columns.TEMPORARY);
    var cluster = rig.node.client();
    new Loader(cluster, name, Deployment.withPartitions(12), _ -> {})
        .layingOut(layout.blueprint)
        .load(
            new Loader.Job(
                parts,
                List.of(),
                false,
                Leftovers.IGNORED,
                Share.ALL,
                Columns.TEMPORARY,
                Optional.empty()),
            new CellTree.Sizes(leaf, 2, 800));
    return MeridianSpace.open(cluster, cluster.find(name).orElseThrow());
  }
}
