package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.core.progress.Signal;
import blackboard.wire.Group;
import java.time.Duration;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A run is announced as it ends, if its last tier has logged by then that the cut has passed. */
class AnnouncementTest {
  private static final int PARTITIONS = 4;

  /** The last tier's partitions, and their keys. */
  private static final int LEFT = 2;

  private static final int RIGHT = 3;
  private static final int STAGES = 4;

  record Ball(long at, int stage) {}

  record Goal(long at, int count) {}

  record Note(long at) {}

  record Rally() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.inTiers(1, 1).across(PARTITIONS);
      var balls = rules.bag(Ball.class, keys, Ball::at);
      rules.bag(Note.class, keys, Note::at);
      rules
          .rule("hit", balls)
          .stage(Ball::stage)
          .with(rules.table(Goal.class, keys, Goal::at).slot())
          .fire((ball, goal, out) -> {
            if (ball.stage < STAGES) {
              out.emit(balls, new Ball(LEFT + ball.stage % 2, ball.stage + 1));
            } else {
              goal.set(new Goal(ball.at, goal.orElse(new Goal(0, 0)).count + 1));
            }
          });
    }
  }

  private BiPredicate<Integer, Message.Mail> isLost = (_, _) -> false;
  private long torn = -1;
  private final Script script =
      new Script(3, PARTITIONS, new Rally(), Limits.forHeap(1L << 30), this::losePosts);

  private Machine losePosts(World world, Machine machine) {
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "receive",
        post -> {
          Group from = (Group) post[0];
          Message.Mail mail = Outgoing.MAIL.decode((byte[]) post[1]);
          if (mail.message() instanceof Message.Progress(Signal.Answer answer)) {
            torn = Math.max(torn, answer.report().cuts().torn());
          }
          if (!isLost.test(from.partition(), mail)) {
            machine.receive(from, (byte[]) post[1]);
          }
        });
  }

  private long serve() {
    script.finish();
    script.runFor(SECONDS);
    return script.await(script.space.write(new Ball(0, 0))).version();
  }

  @Test
  void theLastTierNeedNotReportTheEnd() {
    long run = serve();
    isLost = (from, mail) -> from >= LEFT && mail.phase().closed() >= run;
    var announced = script.space.latestVersion(run, Duration.ofSeconds(9));
    script.runFor(SECONDS);

    assertThat(announced).isCompleted();
    assertThat(announced.join().version()).isEqualTo(run);
    isLost = (_, _) -> false;
    assertThat(script.readAll(Goal.class)).containsExactly(new Goal(RIGHT, 1));
  }

  @Test
  void aRunThatWasTornBeforeThePassIsNotAnnounced() {
    long run = serve();
    isLost = (from, mail) -> from == RIGHT && mail.phase().nextRun() > run;
    script.runFor(500 * MILLIS);
    var _ = script.space.write(new Note(LEFT));
    script.runFor(2 * SECONDS);
    assertThat(torn).isEqualTo(run);

    var announced = script.space.latestVersion(run, Duration.ofSeconds(9));
    isLost = (_, _) -> false;
    assertThat(script.await(announced).version()).isGreaterThan(run);
  }

  /** The coordinator may have counted on its predecessor's word. */
  @Test
  void aNewLeaderDoesNotTearACutWhosePassIsLogged() {
    long run = serve();
    isLost = (from, mail) -> from == RIGHT && mail.phase().stage() >= STAGES - 1;
    script.runFor(SECONDS);
    isLost =
        (from, mail) -> from == 0 && mail.message() instanceof Message.Progress(Signal.Probe _);
    script.leader(script.partition(LEFT)).cutPower();
    var _ = script.space.write(new Note(LEFT));
    script.runFor(4 * SECONDS);

    isLost = (_, _) -> false;
    script.finish();
    assertThat(torn).isLessThan(run);
  }
}
