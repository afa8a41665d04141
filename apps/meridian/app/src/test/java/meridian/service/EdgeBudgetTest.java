package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EdgeBudgetTest {
  private static final long ROOM = 10_000;

  @Test
  void aFloodOfDraftsLeavesHalfTheRoomAndGivesItsOwnBack() {
    var budget = new EdgeBudget();
    int drafts = 0;
    for (; budget.canSpare(20, ROOM, 1); drafts++) {
      budget.take(20, ROOM, 1).shownIn(2);
    }
    assertThat(drafts).isEqualTo(250);
    budget.take(5000, ROOM, 1).shownIn(2);
    assertThat(budget.canSpare(20, ROOM, 2)).isTrue();
  }
}
