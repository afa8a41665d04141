package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client has far more to send than its link carries in the life of one copy. */
class SlowUplinkTest {
  private static final int PAGES = 2000;

  record Page(long id, String text) {}

  record Library() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Page.class, rules.hashed(Long.class), Page::id);
    }
  }

  private final Script script = new Script(1, 48, new Library());

  /** These 20 MB take 20 s. */
  private final List<Page> book =
      LongStream.range(0, PAGES).mapToObj(id -> new Page(id, "x".repeat(10_000))).toList();

  /** The client first hears every leader's clock. */
  private AsyncSpace slowSpace() {
    script.await(script.space.write(book));
    for (SimNode node : script.cluster.nodes()) {
      script.world.network().throttle(script.clients.process.address(), node.address(), 1_000_000);
    }
    return script.space.within(Duration.ofSeconds(30));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatTheLinkCanCarryInItsTimeIsSaved(boolean isKeyed) {
    AsyncSpace space = slowSpace();
    script.await((isKeyed ? space.once("k") : space).write(book));

    assertThat(script.readAll(Page.class)).hasSize(2 * PAGES);
  }

  @Test
  void aCallThatWaitsBehindItEndsInItsOwnTime() {
    AsyncSpace space = slowSpace();
    var _ = space.write(book);
    script.runFor(100 * MILLIS);
    var hasty = space.within(Duration.ofSeconds(1)).once("k").write(new Page(-1, ""));
    script.runFor(1500 * MILLIS);

    assertThat(hasty).isDone();
    assertThat(hasty.exceptionNow()).isInstanceOf(BlackboardException.class);
  }
}
