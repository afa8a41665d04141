package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.profile.FeedCopier;
import meridian.osm.MapText;
import meridian.osm.ProfileFile;
import meridian.rules.FeedCopy;
import meridian.rules.FeedCopy.Copied;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No service runs, so nothing would mend what a late, lost or repeated copy had spoiled. */
@Timeout(300)
class RivalCopiersTest {
  private static final int[] WEIGHTS = {TrafficRow.CLOSED, TrafficRow.RESET, 70_000};

  @Test
  void aProfileIsAlwaysJustAsTheCarWasAtTheRunThatItRecords(@TempDir Path folder) throws Exception {
    var map = new MapText().node(1, 0, 0, "").node(2, 5, 0, "").node(3, 10, 0, "");
    map.way(1, "highway=primary", 1, 2, 3);
    try (var rig = new FeedRig(Embedded.start())) {
      rig.loader(2, _ -> {}).load(map.read(folder), List.of(), false);
      rig.load(ProfileFile.named("truck"), map.write(folder), _ -> {});
      var client = rig.node.client();
      Space car = rig.space();
      Space own = MeridianSpace.open(client, client.find(FeedRig.SPACE + "-truck").orElseThrow());
      try (Mirror cars = car.mirror(1 << 24, RoadIndex.TABLES);
          Mirror owns = own.mirror(1 << 24, RoadIndex.TABLES)) {
        race(MeridianSpace.lastingName(client, car.spec()), car, cars, own, owns);
      }
    }
  }

  private static void race(String home, Space car, Mirror cars, Space own, Mirror owns) {
    var random = new Random(1);
    List<FeedCopy> made = new ArrayList<>();
    List<FeedCopier> copiers =
        Stream.generate(() -> new FeedCopier("truck", home, cars, owns, made::add))
            .limit(2)
            .toList();
    var history = new TreeMap<Long, Set<TrafficRow>>();
    history.put(0L, Set.of());
    long through = 0;
    int advances = 0;
    for (int step = 0; step < 150; step++) {
      int from = 1 + random.nextInt(2);
      var row = new TrafficRow(from, from + 1, WEIGHTS[random.nextInt(WEIGHTS.length)]);
      car.write(RoadIndex.of(cars.latest()).rows(_ -> true).weights(List.of(row), false).tuples());
      MirrorView written = fresh(cars);
      history.put(written.version(), traffic(written));
      assertThat(copiers.get(random.nextInt(2)).copy()).isTrue();

      FeedCopy copy = made.get(Math.max(0, made.size() - 1 - random.nextInt(3)));
      if (random.nextInt(3) == 0 && through > 0) {
        // As a large copy comes, whose copier may stop before its last part.
        Copied end = copy.result();
        var between =
            new Copied(end.token() / 2, end.basis(), through, end.newest(), end.blocked());
        own.write(new FeedCopy(copy.after(), between, copy.changes()));
        if (random.nextBoolean()) own.write(new FeedCopy(between.token(), end, List.of()));
      } else {
        own.write(copy);
      }
      MirrorView view = fresh(owns);
      long now = FeedCopier.copied(view).through();
      assertThat(now).isGreaterThanOrEqualTo(through);
      assertThat(traffic(view)).as("step %d", step).isEqualTo(history.floorEntry(now).getValue());
      advances += now > through ? 1 : 0;
      through = now;
    }
    assertThat(advances).isGreaterThan(20);
  }

  private static MirrorView fresh(Mirror mirror) {
    return mirror.fresh(Duration.ofSeconds(60)).join();
  }

  private static Set<TrafficRow> traffic(MirrorView view) {
    return Set.copyOf(RoadIndex.of(view).changes(OptionalLong.empty(), 100).rows());
  }
}
