package meridian.transit;

import static meridian.rules.transit.Entry.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import meridian.heap.HeapBudget;
import meridian.rules.transit.Entry;
import meridian.rules.transit.Entry.Transfer;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.network.Footways;
import meridian.transit.network.Live;
import meridian.transit.network.LiveBuilder;
import meridian.transit.network.Network;
import meridian.transit.search.End;
import meridian.transit.search.Planner;
import meridian.transit.search.Terms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares random towns with and without some of their rules. */
class TransferRulesTest {
  private static final Footways WINDING =
      (from, to, _) -> to.stream().mapToInt(it -> 2 * from.metresTo(it)).toArray();

  /** Its seconds are those between the time that was asked for and the journey's other end. */
  private record Found(int changes, long seconds) {}

  private record Question(int from, int to, boolean forward, long instant, int walkMetres) {
    List<Found> ask(Live live, int mostChanges) {
      var terms = new Terms(60, walkMetres, mostChanges, WINDING);
      var planner = new Planner(live, terms);
      End start = End.atStop(from, true, live.network, terms);
      End end = End.atStop(to, false, live.network, terms);
      return planner
          .journeys(start, end, planner.direct(start, end, walkMetres), forward, instant, 86_400)
          .stream()
          .map(it ->
              new Found(it.changes(), forward ? it.arrival() - instant : instant - it.departure()))
          .toList();
    }
  }

  @TempDir Path folder;

  private static Live without(Predicate<Transfer> dropped, Timetable all) {
    List<Entry> entries =
        all.entries().stream()
            .filter(it -> !(it instanceof Transfer rule && dropped.test(rule)))
            .toList();
    var network =
        new Network(
            Map.of(1L, Timetable.of(all.name(), all.zone(), entries)),
            new HeapBudget(1L << 30).spares);
    return new LiveBuilder(network).build(0);
  }

  private static boolean namesRides(Transfer rule) {
    return List.of(rule.from(), rule.to()).stream()
        .anyMatch(side -> side.route() != NONE || side.trip() != NONE);
  }

  @Test
  void aForbiddingRuleAddsNoJourneyAndNoRuleAboutRidesChangesASingleRide() {
    int forbidden = 0;
    for (int seed = 0; seed < 40; seed++) {
      var town = new RandomTimetable(seed);
      Timetable all = GtfsFeed.read("town", town.text.zip(folder.resolve("town.zip"))).timetable();
      Live whole = without(_ -> false, all);
      Live free = without(rule -> rule.kind() == Transfer.Kind.FORBIDDEN, all);
      Live general = without(TransferRulesTest::namesRides, all);
      var random = new Random(seed);
      for (int i = 0; i < 100; i++) {
        var question =
            new Question(
                town.anyStop(random),
                town.anyStop(random),
                random.nextBoolean(),
                town.dayStart(town.firstDay.plusDays(2)) + 60L * random.nextInt(-120, 300),
                600 * random.nextInt(4));
        assertThat(question.ask(whole, 0))
            .as("seed %d, %s", seed, question)
            .isEqualTo(question.ask(free, 0))
            .isEqualTo(question.ask(general, 0));
        List<Found> ruled = question.ask(whole, 6);
        List<Found> unruled = question.ask(free, 6);
        for (Found found : ruled) {
          assertThat(unruled)
              .as("seed %d, %s, %s", seed, question, found)
              .anyMatch(it -> it.changes() <= found.changes() && it.seconds() <= found.seconds());
        }
        if (!ruled.equals(unruled)) forbidden++;
      }
    }
    assertThat(forbidden).isPositive();
  }
}
