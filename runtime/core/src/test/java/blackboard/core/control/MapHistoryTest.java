package blackboard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapHistoryTest {
  private static final ClusterMap THREE =
      new ClusterMap(
          7,
          10,
          1,
          List.of(member(1), member(2), member(3)),
          new Placement(3, List.of(1, 2, 3), List.of(), 3, List.of()),
          List.of(),
          0,
          Roll.EMPTY,
          List.of());

  private final ClusterMap survivors =
      after(
          THREE,
          new MapDelta.Expel(2, true),
          new MapDelta.Expel(3, true),
          new MapDelta.RemoveMember(2),
          new MapDelta.RemoveMember(3));

  @Test
  void aRemovedMajoritysMapIsNoLaterOneHoweverHighItsVersion() {
    assertThat(new MapHistory(survivors).mayLeadTo(muchLater(THREE))).isFalse();
  }

  @Test
  void norIsItWhileTheirRemovalIsUnderWay() {
    ClusterMap removing = after(THREE, new MapDelta.Expel(2, true), new MapDelta.Expel(3, true));
    assertThat(new MapHistory(removing).mayLeadTo(muchLater(THREE))).isFalse();
    assertThat(new MapHistory(removing).mayLeadTo(muchLater(removing))).isTrue();
  }

  @Test
  void aNodeMayLeaveAndJoinAgainUnseen() {
    ClusterMap rejoined =
        after(
            survivors,
            new MapDelta.PutMember(member(2)),
            new MapDelta.Admit(new Roll.Admission(2, survivors.version() + 1)));
    assertThat(List.of(THREE, survivors))
        .allMatch(map -> new MapHistory(map).mayLeadTo(muchLater(rejoined)));
  }

  private static Member member(int id) {
    return new Member(id, new Member.Profile("node" + id, "", "", "", 1, id), id, true, false);
  }

  private static ClusterMap after(ClusterMap map, MapDelta.Edit... edits) {
    return map.apply(new MapDelta(map.version() + 1, List.of(edits)));
  }

  private static ClusterMap muchLater(ClusterMap map) {
    return map.version() >= 100 ? map : muchLater(after(map));
  }
}
