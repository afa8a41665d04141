package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.program.WritersLimit;
import java.util.List;
import meridian.rules.Change;
import meridian.rules.Delivery;
import meridian.rules.Edit;
import meridian.rules.Meridian;
import meridian.rules.Steer;
import meridian.rules.TallMeridianWithDoors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenRecordsTest {
  @ParameterizedTest
  @ValueSource(classes = {Meridian.class, TallMeridianWithDoors.class})
  void aFeedMaySendTrafficButNothingOfTheMap(Class<? extends Program> rules) {
    Schema schema = Programs.load(ProgramJar.of(rules), null);
    WritersLimit limit = schema.writersLimit().orElseThrow();
    assertThat(schema.types())
        .filteredOn(type -> !type.isBag() && limit.opens(type))
        .extracting(TupleType::name)
        .containsExactlyInAnyOrder("FeedTime", "FeedEnd", "GrowthClaim");

    var traffic = new Change(1, new Edit.Traffic(new long[] {1}, new long[] {2}, new int[] {3}));
    var lift = new Change(1, new Edit.Lift(1, 2));
    assertThat(List.of(traffic, new Delivery(0, List.of(traffic)), Steer.NOTHING))
        .allMatch(limit::allowsWriteOf);
    assertThat(
            List.of(lift, new Delivery(0, List.of(traffic, lift)), new Steer(new Steer.Forget(0))))
        .noneMatch(limit::allowsWriteOf);
  }
}
