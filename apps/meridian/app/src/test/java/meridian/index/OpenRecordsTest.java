package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.program.WritersLimit;
import java.util.ArrayList;
import java.util.List;
import meridian.rules.Blueprints;
import meridian.rules.Change;
import meridian.rules.Delivery;
import meridian.rules.Edit;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.Steer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OpenRecordsTest {
  @ParameterizedTest
  @EnumSource
  void aFeedMaySendTrafficButNothingOfTheMap(Blueprints layout) {
    Schema schema =
        Programs.load(ProgramJar.of(ProgramMaker.of(layout.blueprint).getClass()), null);
    boolean isDirect = !layout.blueprint.isMadeWithDoors();
    int door = Delivery.doorOf(0, layout.blueprint.doors());
    WritersLimit limit = schema.writersLimit().orElseThrow();
    assertThat(schema.types())
        .filteredOn(type -> !type.isBag() && limit.opens(type))
        .extracting(TupleType::name)
        .containsExactlyInAnyOrder("FeedTime", "FeedEnd", "GrowthClaim", "HelpCall", "LastPlaces");

    var traffic = new Change(0, new Edit.Traffic(new long[] {1}, new long[] {2}, new int[] {3}));
    var lift = new Change(1, new Edit.Lift(1, 2));
    assertThat(List.of(new Delivery(door, List.of(traffic)), Steer.NOTHING, IncidentReport.NOTHING))
        .allMatch(limit::allowsWriteOf);
    assertThat(limit.allowsWriteOf(traffic)).isTrue();
    assertThat(schema.types())
        .filteredOn(TupleType::refusesWrites)
        .extracting(TupleType::name)
        .isEqualTo(isDirect ? List.of() : List.of("Change"));
    assertThat(
            List.of(
                lift,
                new Delivery(door + 1, List.of(traffic)),
                new Delivery(door, List.of(traffic, lift)),
                new Steer(new Steer.Forget(0))))
        .noneMatch(limit::allowsWriteOf);

    List<Change> handmade = new ArrayList<>();
    for (int weight = Edit.Traffic.UNLOAD; weight > -30; weight--) {
      if (weight != Edit.Traffic.STAMP) {
        handmade.add(
            new Change(
                0, new Edit.Traffic(new long[] {1, 1}, new long[] {2, 2}, new int[] {3, weight})));
      }
    }
    handmade.add(new Change(0, new Edit.Traffic(new long[0], new long[0], new int[] {3})));
    handmade.add(new Change(1, traffic.edit()));
    for (Change change : handmade) {
      var incident = new Incident(1, "a", new long[2], 0, new long[] {change.cell()}, 0);
      assertThat(
              List.of(
                  change,
                  new Delivery(door, List.of(change)),
                  new IncidentReport(0, incident, List.of(change))))
          .noneMatch(limit::allowsWriteOf);
    }
  }
}
