package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An older client's write is refused just if a field that it lacks would be misread as 1970. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class LeftOutTimesTest {
  record Older() implements Program {
    record Terms(long id) {}

    record Job(long id, Instant notBefore, Older.Terms terms) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Older.Job.class, rules.hashed(Long.class), Older.Job::id);
    }
  }

  record Terms(long id, String note, LocalDate until) {}

  record Job(
      long id,
      Instant notBefore,
      Terms terms,
      Instant due,
      LocalDate day,
      Long boxed,
      int seconds,
      long millis,
      double real,
      BigDecimal decimal,
      Duration span,
      boolean isDeferred,
      Optional<Instant> maybe) {}

  record Hold(long id, long amount) {}

  enum Misread {
    DUE,
    DAY,
    BOXED,
    SECONDS,
    MILLIS,
    REAL,
    DECIMAL,
    SPAN,
    TERMS
  }

  record Misreading(Misread field) implements Program {
    @Override
    public void define(Rules rules) {
      rules
          .rule("cancel", rules.bag(Job.class, rules.hashed(Long.class), Job::id))
          .at(it ->
              switch (field) {
                case DUE -> it.due().plusSeconds(1800);
                case DAY -> it.day().atStartOfDay(ZoneOffset.UTC).toInstant();
                case BOXED -> Instant.ofEpochMilli(it.boxed());
                case SECONDS -> Instant.ofEpochSecond(it.seconds());
                case MILLIS -> Instant.ofEpochMilli(it.millis());
                case REAL -> Instant.ofEpochSecond((long) it.real());
                case DECIMAL -> Instant.ofEpochSecond(it.decimal().longValue());
                case SPAN -> Instant.EPOCH.plus(it.span());
                case TERMS -> it.terms().until().atStartOfDay(ZoneOffset.UTC).toInstant();
              })
          .fire((_, _) -> {});
    }
  }

  @ParameterizedTest
  @EnumSource(Misread.class)
  void aTimeOfAnyTypeMustBeGiven(Misread field) {
    assertRefused(new Misreading(field), field.name());
  }

  enum Meant {
    GIVEN,
    GIVEN_AND_DELAYED,
    FLAG,
    OPTIONAL,
    ZERO_IS_NOW
  }

  record Meaning(Meant how) implements Program {
    @Override
    public void define(Rules rules) {
      Instant later = Instant.ofEpochSecond(4_000_000_000L);
      rules
          .rule("start", rules.bag(Job.class, rules.hashed(Long.class), Job::id))
          .at(it ->
              switch (how) {
                case GIVEN -> it.notBefore();
                case GIVEN_AND_DELAYED -> it.notBefore().plusMillis(it.millis());
                case FLAG -> it.isDeferred() ? later : Instant.EPOCH;
                case OPTIONAL -> it.maybe().orElse(Instant.EPOCH);
                case ZERO_IS_NOW ->
                    it.seconds() == 0 ? Instant.EPOCH : later.plusSeconds(it.seconds());
              })
          .fire((_, _) -> {});
    }
  }

  @ParameterizedTest
  @EnumSource(Meant.class)
  void anEarlyInstantThatIsMeantFires(Meant how) {
    assertThat(jobsLeft(new Meaning(how))).isZero();
  }

  enum When {
    DATED_FIRST,
    DATED_LAST,
    UNHELD,
    HELD,
    HELD_JUST_SO
  }

  record Guarded(When when) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules
          .rule("cancel", rules.bag(Job.class, ids, Job::id))
          .at(Job::due)
          .with(rules.table(Hold.class, ids, Hold::id).slot())
          .when((job, hold) ->
              switch (when) {
                case DATED_FIRST -> job.due().isAfter(Instant.EPOCH) && !hold.exists();
                case DATED_LAST -> !hold.exists() && job.due().isAfter(Instant.EPOCH);
                case UNHELD -> !hold.exists();
                case HELD -> hold.exists() && hold.get().amount() > 0;
                case HELD_JUST_SO -> hold.exists() && hold.get().amount() == -7;
              })
          .fire((_, _, _) -> {});
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DATED_FIRST", "DATED_LAST"})
  void aTestAfterAnInputCanPassItOver(When when) {
    assertThat(jobsLeft(new Guarded(when))).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNHELD", "HELD"})
  void aTestOfTheInputAloneDoesNot(When when) {
    assertRefused(new Guarded(when), "due");
  }

  @Test
  void knownIssueItFiresAtOnceIfOnlyRareInputsPassTheTest() {
    assertThat(jobsLeft(new Guarded(When.HELD_JUST_SO), new Hold(2, -7))).isZero();
  }

  private static Older.Job olderJob() {
    return new Older.Job(2, Instant.EPOCH, new Older.Terms(2));
  }

  private static long jobsLeft(Program program, Record... others) {
    Script script = new Script(3, 1, new Older());
    AsyncSpace newer = script.deploy(program);
    for (Record other : others) script.await(newer.write(other));
    script.await(script.space.write(olderJob()));
    script.runFor(5 * SECONDS);
    return script.await(newer.count(Match.of(Job.class)));
  }

  private static void assertRefused(Program program, String field) {
    Script script = new Script(3, 1, new Older());
    var _ = script.deploy(program);
    assertThat(Depot.failureOf(script, script.space.write(olderJob())))
        .isInstanceOf(Refused.class)
        .message()
        .containsIgnoringCase("leaves out " + field);
  }
}
