package blackboard.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.mesh.Vitals;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadsTest {
  @ParameterizedTest
  @CsvSource({
    // Its stolen time, disk and leads; the follower's leads with this one, and its cores.
    "30, 0, 4, 5, 5, true",
    "30, 0, 4, 6, 5, true",
    "30, 0, 4, 7, 5, false",
    "30, 0, 10, 12, 5, true",
    "90, 0, 1, 12, 5, true",
    "30, 500, 1, 12, 5, true",
    "10, 60, 1, 12, 5, true",
    "30, 0, 1, 12, 0, true"
  })
  void stolenTimeIsWeighedAgainstTheFollowersQueue(
      int stolen, int syncMillis, int leads, int theirs, int cores, boolean pays) {
    var own = new Vitals(1, syncMillis, 100, true, false, stolen, leads, cores);
    var follower = new Vitals(1, 0, 100, false, true, 10, theirs - 1, cores);
    assertThat(
            Leads.pays(
                new Leads.Prospect(own, stolen, leads),
                new Leads.Prospect(follower, 10, theirs),
                stolen > 10))
        .isEqualTo(pays);
  }
}
