package meridian.index;

import static meridian.osm.GridTown.FIRST_AVENUE;
import static meridian.osm.GridTown.node;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.graph.EdgeList;
import meridian.graph.Street;
import meridian.index.build.CellTree;
import meridian.index.load.Loader;
import meridian.index.release.Release;
import meridian.index.street.Junction;
import meridian.osm.GridTown;
import meridian.osm.MapText;
import meridian.rules.Steer;
import meridian.rules.Streets;
import meridian.rules.WayPage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a map says of its roads is stored beside the index, and lives as long as that map. */
class StreetsTest {
  /** This makes two pages of ids, and so two of ways. */
  private static final int SIDE = 65;

  @TempDir Path folder;

  private RoadIndex load(MapText map, CellTree.Sizes sizes) {
    var space = new Interpreter();
    space.load(map.read(folder), List.of(), sizes);
    return new RoadIndex(space);
  }

  private static List<String> segments(RoadIndex index, long way, boolean forward) {
    List<String> found = new ArrayList<>();
    int count = index.ways().segments(way, forward, (from, to) -> found.add(from + ">" + to));
    assertThat(count).isEqualTo(found.size());
    return found;
  }

  private static Street street(RoadIndex index, long from, long to) {
    Junction junction = index.streets().junction(from);
    return junction.street(junction.armTo(to));
  }

  /** Each segment of a way must name that way at both of its ends. */
  private static boolean checkTown(RoadIndex index, int side, String suffix) {
    for (int line = 0; line < side; line++) {
      for (boolean forward : List.of(true, false)) {
        assertThat(checkWay(index, line, forward, "Street " + line + suffix, 90))
            .isEqualTo(side - 1);
        assertThat(checkWay(index, FIRST_AVENUE + line, forward, "Avenue " + line + suffix, 0))
            .isEqualTo(forward || line % 2 == 0 ? side - 1 : 0);
      }
    }
    return true;
  }

  private static int checkWay(
      RoadIndex index, long way, boolean forward, String name, int bearing) {
    return index
        .ways()
        .segments(
            way,
            forward,
            (from, to) -> {
              Junction start = index.streets().junction(from);
              Junction end = index.streets().junction(to);
              int arm = start.armTo(to);
              assertThat(start.street(arm)).isEqualTo(end.street(end.armFrom(from)));
              assertThat(start.street(arm).way()).isEqualTo(way);
              assertThat(start.street(arm).name()).isEqualTo(name);
              assertThat(start.isForward(arm)).isEqualTo(forward);
              assertThat(start.bearing(arm)).isEqualTo(bearing + (forward ? 0 : 180));
            });
  }

  @Test
  void everySegmentKnowsItsWayHoweverTheMapIsCut() {
    MapText town = GridTown.of(SIDE, "");
    town.restriction("restriction=no_left_turn", "from:w0 via:n3 to:w" + (FIRST_AVENUE + 2));
    // Cells this small make a top above several regions.
    RoadIndex index = load(town, new CellTree.Sizes(8, 3, 1000));
    checkTown(index, SIDE, "");
    assertThat(index.streets().junction(node(1, 1)).armCount()).isEqualTo(4);
    for (long unknown : new long[] {-1, SIDE, Long.MAX_VALUE}) {
      assertThat(segments(index, unknown, true)).isEmpty();
    }
  }

  @Test
  void aWaySkipsMissingNodesAndASharedSegmentIsTheFastestOpenWays() {
    var map = new MapText().node(1, 1, 0, "").node(2, 2, 0, "").node(4, 4, 0, "").node(5, 5, 0, "");
    map.way(1, "highway=primary,ref=N1;E9,tunnel=yes", 1, 2, 2, 3, 4, 5);
    map.way(2, "highway=service,name=Lane", 2, 1).way(3, "highway=trunk,access=destination", 1, 2);
    map.way(4, "highway=motorway_link,oneway=yes,destination=A;B,destination:ref=M1", 2, 4);
    RoadIndex index = load(map, CellTree.Sizes.USUAL);
    assertThat(segments(index, 1, false)).containsExactly("5>4", "2>1");
    assertThat(segments(index, 2, true)).containsExactly("2>1");
    assertThat(street(index, 1, 2))
        .isEqualTo(
            new Street(1, "", "N1; E9", "", "", Street.traits(Street.Kind.PRIMARY, Street.TUNNEL)));
    assertThat(street(index, 2, 4))
        .isEqualTo(
            new Street(
                4, "", "", "M1: A, B", "", Street.traits(Street.Kind.MOTORWAY, Street.LINK)));
  }

  @Test
  void carsKeepLeftNearARoundaboutThatRunsClockwise() {
    var map = new MapText();
    for (int west : new int[] {0, 1000}) {
      map.node(west + 1, west + 1, 1, "").node(west + 2, west + 3, 1, "");
      map.node(west + 3, west + 2, west == 0 ? 0 : 2, "").node(west + 4, west + 5, 1, "");
      map.way(west + 1, "highway=road,junction=roundabout", west + 1, west + 2, west + 3, west + 1);
      map.way(west + 2, "highway=road", west + 2, west + 4);
    }
    RoadIndex index = load(map, CellTree.Sizes.USUAL);
    assertThat(street(index, 2, 4).is(Street.KEEP_LEFT)).isTrue();
    assertThat(street(index, 1002, 1004).is(Street.KEEP_LEFT)).isFalse();
  }

  @Test
  @Timeout(120)
  void releasesBringTheirOwnStreetsAndLeaveNoneBehind() {
    try (var node = Embedded.start()) {
      var loader = new Loader(node.client(), "town", Deployment.withPartitions(3), _ -> {});
      loader.load(GridTown.of(20, "").read(folder), List.of(), false);
      loader.load(GridTown.of(21, " North").read(folder), List.of(), true);
      loader.load(loader.readBack().graph(), List.of(), true);
      Space space = MeridianSpace.open(node.client(), node.client().find("town").orElseThrow());
      try (Mirror mirror = space.mirror(1 << 24, RoadIndex.TABLES)) {
        Release.read(mirror, view -> checkTown(RoadIndex.of(view), 21, " North"));
        var edges = new EdgeList(1);
        edges.add(0, 1, 5);
        loader.load(edges.toGraph(2), List.of(), true);
        assertThatThrownBy(() -> Release.read(mirror, view -> RoadIndex.of(view).ways()))
            .hasMessageContaining("needs an OpenStreetMap map");
      }
      assertThat(space.count(Match.of(Streets.class))).isPositive();
      for (long map = 0; map < 3; map++) {
        space.write(new Steer(new Steer.Forget(map)));
      }
      assertThat(space.count(Match.of(Streets.class))).isZero();
      assertThat(space.count(Match.of(WayPage.class))).isZero();
    }
  }
}
