package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class InstantRulesTest {
  record Offer(long id, Instant end) {}

  record Offers() implements Program {
    @Override
    public void define(Rules rules) {
      var offers = rules.bag(Offer.class, rules.hashed(Long.class), Offer::id);
      rules.rule("lapse", offers).at(Offer::end).fire((_, _) -> {});
    }
  }

  @Test
  void theyFollowAnAdvancedClock() {
    try (Embedded node = Embedded.start()) {

      Space space = node.deploy(new Offers());
      var late = new Offer(2, Instant.now().plus(Duration.ofDays(3)));
      space.write(new Offer(1, Instant.now().plus(Duration.ofDays(1))), late);

      node.advance(Duration.ofDays(2));

      assertThat(space.readAll(Match.of(Offer.class))).containsExactly(late);
    }
  }

  @Test
  void aSpaceThatIsDeployedAfterAnAdvanceStartsAtTheRealTime() {
    try (Embedded node = Embedded.start()) {
      node.advance(Duration.ofDays(2));
      Space space = node.deploy(new Offers());
      var offer = new Offer(1, Instant.now().plus(Duration.ofDays(1)));
      space.write(offer);

      node.advance(Duration.ofHours(23));
      assertThat(space.readAll(Match.of(Offer.class))).containsExactly(offer);
      node.advance(Duration.ofHours(2));
      assertThat(space.readAll(Match.of(Offer.class))).isEmpty();
    }
  }
}
