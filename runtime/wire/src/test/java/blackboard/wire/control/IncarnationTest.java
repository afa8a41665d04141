package blackboard.wire.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IncarnationTest {
  /** As 0.2.0 left it, with no roll. */
  private final ClusterMap old =
      new ClusterMap(
          1,
          10,
          1,
          List.of(member(1, "a", 11), member(4, "d", 44)),
          new Placement(1, List.of(1), List.of(), 1, List.of()),
          List.of(),
          0,
          Roll.EMPTY,
          List.of());

  private final Incarnation four = new Incarnation(4, 0, "d", List.of(44L), 10);

  private static Member member(int id, String address, long boot) {
    return new Member(id, new Member.Profile(address, "", "", "", 1, boot), id, true, false);
  }

  private static ClusterMap after(ClusterMap map, MapDelta.Edit... edits) {
    return map.apply(new MapDelta(map.version() + 1, List.of(edits)));
  }

  @Test
  void aDepartedNodeIsNotTheOneThatHasItsIdNow() {
    ClusterMap without = after(old, new MapDelta.RemoveMember(4));
    ClusterMap again =
        after(
            without,
            new MapDelta.PutMember(member(4, "d", 44)),
            new MapDelta.Admit(new Roll.Admission(4, 12)));
    var successor = new Incarnation(4, 12, "d", List.of(44L), 12);

    assertThat(without.roll().lastNode()).isEqualTo(4);
    assertThat(List.of(without, again))
        .allMatch(map -> four.standingIn(map) == MemberStanding.DEPARTED);
    assertThat(List.of(old, without, again, after(again)))
        .allMatch(map -> successor.standingIn(map) == MemberStanding.MEMBER);
  }

  @Test
  void anIdThatAnOldReleaseGaveOutTwiceStaysWithTheLaterMachine() {
    assertThat(new Incarnation(4, 0, "c", List.of(33L), 7).standingIn(old))
        .isEqualTo(MemberStanding.SUPERSEDED);
  }

  @Test
  void aMemberMayChangeItsAddressOrItsDisk() {
    assertThat(new Incarnation(4, 0, "e", List.of(44L, 45L), 7).standingIn(old))
        .isEqualTo(MemberStanding.MEMBER);
    assertThat(new Incarnation(4, 0, "d", List.of(45L), 7).standingIn(old))
        .isEqualTo(MemberStanding.MEMBER);
  }

  @Test
  void aRemovalHoldsHoweverFarTheRemovedNodesOwnMapHasGone() {
    Incarnation ahead = four.seenIn(1000);
    ClusterMap waiting = after(old, new MapDelta.Expel(4, false));
    ClusterMap atOnce = after(old, new MapDelta.Expel(4, true));

    assertThat(ahead.standingIn(waiting)).isEqualTo(MemberStanding.MEMBER);
    assertThat(ahead.standingIn(after(waiting, new MapDelta.RemoveMember(4))))
        .isEqualTo(MemberStanding.REMOVED);
    assertThat(ahead.standingIn(atOnce)).isEqualTo(MemberStanding.REMOVED);
    assertThat(ahead.standingIn(after(atOnce, new MapDelta.PutMember(member(4, "d", 44)))))
        .isEqualTo(MemberStanding.MEMBER);
  }
}
