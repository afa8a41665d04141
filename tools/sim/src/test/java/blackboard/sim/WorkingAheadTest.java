package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.core.progress.Due;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.program.Schema;
import blackboard.wire.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A later tier starts when its own senders are done. Each key has a partition to itself: a door,
 * two shops, the town of each, and the country.
 */
class WorkingAheadTest {
  private static final int PARTITIONS = 8;
  private static final int QUICK_SHOP = 2;
  private static final int SLOW_SHOP = 3;
  private static final int QUICK_TOWN = 4;
  private static final int SLOW_TOWN = 5;
  private static final int COUNTRY = 6;

  record Day(long door, List<Integer> shops, int coinsEach) {}

  record Coin(long place, String motto) {
    Coin(long place) {
      this(place, "x".repeat(1000));
    }
  }

  record Takings(long place, long coins, int tasks) {}

  record Trade(boolean inAnyOrder) implements Program {
    @Override
    public void define(Rules rules) {
      var tiers = rules.inTiers(1, 1, 1, 1);
      if (inAnyOrder) tiers.inAnyOrder();
      var keys = tiers.across(PARTITIONS);
      var coins = rules.bag(Coin.class, keys, Coin::place);
      rules
          .rule("open", rules.bag(Day.class, keys, Day::door))
          .fire((day, out) -> {
            for (int i = 0; i < day.coinsEach; i++) {
              day.shops.forEach(shop -> out.emit(coins, new Coin(shop)));
            }
          });
      rules
          .rule("count", coins)
          .with(coins.gather())
          .with(rules.table(Takings.class, keys, Takings::place).slot())
          .fire((coin, all, sum, out) -> {
            Takings old = sum.orElse(new Takings(coin.place, 0, 0));
            sum.set(new Takings(coin.place, old.coins + all.size(), old.tasks + 1));
            if (coin.place < COUNTRY) {
              all.forEach(_ -> out.emit(coins, new Coin(Math.min(coin.place + 2, COUNTRY))));
            }
          });
    }
  }

  private static final Day BOTH = new Day(0, List.of(QUICK_SHOP, SLOW_SHOP), 1);

  /** What each test does with a post from a partition, in place of delivering it as it is. */
  private BiFunction<Integer, Message.Mail, List<Message.Mail>> postman = (_, it) -> List.of(it);

  private final Set<Integer> senders = new HashSet<>();
  private boolean losesSeals;

  /** After one day, so that every partition knows its senders. */
  private Script script(boolean inAnyOrder, Day first) {
    var script =
        new Script(7, PARTITIONS, new Trade(inAnyOrder), Limits.forHeap(1L << 30), this::tamper);
    script.await(script.space.write(first));
    script.finish();
    script.runFor(SECONDS);
    senders.clear();
    return script;
  }

  private Machine tamper(World world, Machine machine) {
    long[] enteredAhead = {-1};
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "receive",
        post -> {
          Group from = (Group) post[0];
          Message.Mail sent = Outgoing.MAIL.decode((byte[]) post[1]);
          if (sent.message() instanceof Message.Data) senders.add(from.partition());
          if (sent.message() instanceof Message.Progress(Signal.Probe _)) {
            Phase phase = sent.phase();
            if (phase.ahead()) enteredAhead[0] = phase.version();
            if (losesSeals && phase.isSealed() && phase.version() == enteredAhead[0]) return;
          }
          postman
              .apply(from.partition(), sent)
              .forEach(mail -> machine.receive(from, Outgoing.MAIL.encode(mail)));
        });
  }

  private void silenceSlowShop() {
    postman = (from, mail) -> from == SLOW_SHOP ? List.of() : List.of(mail);
  }

  private Takings countryAtTheEnd(Script script) {
    postman = (_, mail) -> List.of(mail);
    script.finish();
    return script.await(script.space.read(Match.of(Takings.class).at((long) COUNTRY))).get();
  }

  private static String watchCountry(Script script) {
    return script.await(script.space.watch(Match.of(Takings.class).at((long) COUNTRY)));
  }

  private static List<Long> coinsAfterEachRun(Script script, String cursor) {
    return script.await(script.space.poll(cursor, Takings.class, Duration.ZERO)).tuples().stream()
        .map(Takings::coins)
        .toList();
  }

  private static void trade(Script script, Day day) {
    script.await(script.space.write(day));
    script.runFor(2 * SECONDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowPartitionHoldsUpOnlyThoseThatItSendsTo(boolean inAnyOrder) {
    Script script = script(inAnyOrder, BOTH);
    silenceSlowShop();
    trade(script, BOTH);

    assertThat(senders.contains(QUICK_TOWN)).isEqualTo(inAnyOrder);
    assertThat(senders).contains(QUICK_SHOP).doesNotContain(SLOW_TOWN);
    assertThat(script.await(script.space.await(Duration.ofSeconds(1))).finished()).isFalse();
    assertThat(countryAtTheEnd(script)).isEqualTo(new Takings(COUNTRY, 4, 2));
  }

  @Test
  void anUnexpectedSenderCostsAnotherTaskOfTheSameRun() {
    // With the last partition, the country's whole tier is done before its seal.
    int last = PARTITIONS - 1;
    Script script = script(true, new Day(0, List.of(QUICK_SHOP, last), 1));
    String cursor = watchCountry(script);
    silenceSlowShop();
    var day = new Day(0, List.of(QUICK_SHOP, SLOW_SHOP, last), 1);
    long run = script.await(script.space.write(day)).version();
    var first = script.space.latestVersion(run, Duration.ofSeconds(20));
    script.runFor(2 * SECONDS);

    assertThat(first).isNotDone();
    assertThat(countryAtTheEnd(script)).isEqualTo(new Takings(COUNTRY, 3, 3));
    assertThat(coinsAfterEachRun(script, cursor)).containsExactly(3L);
  }

  @Test
  void aRunThatWasAllDoneAheadEndsWithoutWordOfItsSeals() {
    Script script = script(true, BOTH);
    for (int run = 0; run < 6; run++) trade(script, BOTH);
    losesSeals = true;
    // The later tiers enter the run ahead while the slow shop's reports are lost.
    postman =
        (from, mail) ->
            from == SLOW_SHOP && mail.message() instanceof Message.Progress
                ? List.of()
                : List.of(mail);
    long run = script.await(script.space.write(BOTH)).version();
    script.runFor(SECONDS);
    postman = (_, mail) -> List.of(mail);

    var latest = script.await(script.space.latestVersion(run, Duration.ofSeconds(20)));
    assertThat(latest.version()).isEqualTo(run);
  }

  @Test
  void aSenderThatHasNothingInOneRunSaysSo() {
    Script script = script(true, BOTH);
    boolean[] isMarked = {false};
    postman =
        (from, mail) -> {
          isMarked[0] |= from == SLOW_TOWN && mail.message() instanceof Message.Done;
          return List.of(mail);
        };
    trade(script, new Day(0, List.of(QUICK_SHOP), 1));

    assertThat(isMarked[0]).isTrue();
    assertThat(senders).doesNotContain(SLOW_TOWN);
  }

  @Test
  void withoutAnyMarkEachTierWaitsForItsSeal() {
    Script script = script(true, BOTH);
    postman = (_, mail) -> mail.message() instanceof Message.Done ? List.of() : List.of(mail);
    trade(script, BOTH);

    assertThat(script.readAll(Takings.class)).contains(new Takings(COUNTRY, 4, 2));
  }

  @Test
  void aPartitionThatWaitsAheadDrainsAFullChannel() {
    Script script = script(true, BOTH);
    int coins = 4000;
    script.await(script.space.write(new Day(0, BOTH.shops, coins)));

    assertThat(countryAtTheEnd(script)).isEqualTo(new Takings(COUNTRY, 2 + 2 * coins, 2));
  }

  @Test
  void aRevisionWithoutTheDeclarationWaitsInARunThatWasEnteredAhead() {
    Script script = script(true, new Day(0, List.of(QUICK_SHOP), 1));
    script.await(script.space.write(new Day(0, List.of(QUICK_SHOP), 1)));
    script.finish();
    postman =
        (from, mail) ->
            from == SLOW_SHOP && mail.message() instanceof Message.Data ? List.of() : List.of(mail);
    trade(script, BOTH);
    var deployed = script.clients.upgrade(script.spec, new Trade(false));
    script.runFor(SECONDS);

    assertThat(countryAtTheEnd(script).coins).isEqualTo(4);
    var _ = script.await(deployed);
    silenceSlowShop();
    senders.clear();
    trade(script, BOTH);
    assertThat(senders).doesNotContain(QUICK_TOWN);
  }

  @Test
  void workThatWasDoneAheadOutlivesEachLeader() {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      Script script = script(true, BOTH);
      silenceSlowShop();
      trade(script, BOTH);
      script.leader(script.partition(partition)).cutPower();
      script.runFor(2 * SECONDS);

      assertThat(countryAtTheEnd(script).coins).isEqualTo(4);
    }
  }

  /** Whether every run that is read has all the coins of the days that were saved for it. */
  private boolean readsOnlyWholeRuns(Script script) {
    var stamps = new ArrayList<Long>();
    var seen = new TreeMap<Long, Long>();
    for (int step = 0; step < 300; step++) {
      // A shop that rests for so long is forgotten, and then comes unexpected.
      var day = new Day(0, List.of(step % 50 == 49 ? SLOW_SHOP : QUICK_SHOP), 1);
      var _ = script.space.write(day).thenAccept(saved -> stamps.add(saved.version()));
      var _ =
          script
              .space
              .page(Match.of(Takings.class), PARTITIONS, Optional.empty())
              .thenAccept(page ->
                  page.tuples().stream()
                      .filter(it -> it.place == COUNTRY)
                      .forEach(it -> seen.put(page.version(), it.coins - 2)));
      script.runFor(20 * MILLIS);
    }
    script.runFor(2 * SECONDS);
    assertThat(seen).hasSizeGreaterThan(10);
    return seen.entrySet().stream()
        .allMatch(it -> stamps.stream().filter(at -> at <= it.getKey()).count() == it.getValue());
  }

  @Test
  void aChunkOfTheNextRunWaitsThoughItFillsItsChannel() {
    Script script = script(true, BOTH);
    String cursor = watchCountry(script);
    silenceSlowShop();
    trade(script, BOTH);
    trade(script, new Day(0, List.of(COUNTRY), 4000));
    var _ = countryAtTheEnd(script);

    assertThat(coinsAfterEachRun(script, cursor)).containsExactly(4L, 4004L);
  }

  @Test
  void noTierGoesAheadOfACutThatHasNotPassed() {
    Script script = script(true, BOTH);
    var phases = new ArrayList<Phase>();
    postman =
        (from, mail) -> {
          phases.add(mail.phase());
          return from == 1 ? List.of() : List.of(mail);
        };
    var _ = script.space.write(BOTH);
    script.runFor(2 * SECONDS);

    assertThat(phases).anyMatch(Phase::isAdmitted).noneMatch(Phase::ahead);
    assertThat(countryAtTheEnd(script).coins).isEqualTo(4);
  }

  record Audit(long town) {}

  record Audited(long town, long run) {}

  @Test
  void aSealKeepsWhatWasDeferredBeforeIt() {
    Program auditing =
        rules -> {
          var tiers = rules.inTiers(1, 1, 1, 1);
          tiers.inAnyOrder();
          var keys = tiers.across(PARTITIONS);
          var coins = rules.bag(Coin.class, keys, Coin::place);
          var audits = rules.bag(Audit.class, keys, Audit::town);
          var audited = rules.bag(Audited.class, keys, Audited::town);
          rules
              .rule("pass on", coins)
              .fire((coin, out) -> {
                if (coin.place == QUICK_TOWN) out.emit(audits, new Audit(SLOW_TOWN));
                else out.emit(coins, new Coin(coin.place + 2));
              });
          rules
              .rule("audit", audits)
              .stage(_ -> 1)
              .fire((audit, out) -> out.emit(audited, new Audited(audit.town, out.run())));
        };
    var script = new Script(7, PARTITIONS, auditing, Limits.forHeap(1L << 30), this::tamper);
    long first = script.await(script.space.write(new Coin(0))).version();
    script.finish();
    senders.clear();
    // So the coordinator first hears of the audit after the seal.
    postman =
        (from, mail) ->
            (from == SLOW_SHOP && !senders.contains(QUICK_TOWN))
                    || (from == QUICK_TOWN && mail.phase().ahead())
                ? List.of()
                : List.of(mail);
    long second = script.await(script.space.write(new Coin(0))).version();
    script.finish();

    assertThat(script.readAll(Audited.class))
        .extracting(Audited::run)
        .containsExactlyInAnyOrder(first, second);
  }

  @Test
  void aSenderNamesAnAcknowledgedChunkForAsLongAsATierCanLag() {
    Script script = script(true, BOTH);
    var named = new ArrayList<Boolean>();
    for (int run = 0; run < 12; run++) {
      boolean[] isNamed = {false};
      postman =
          (from, mail) -> {
            isNamed[0] |=
                from == SLOW_SHOP
                    && mail.message() instanceof Message.Progress(Signal.Answer answer)
                    && answer.dues().contains(new Due(SLOW_SHOP, SLOW_TOWN, 1));
            return List.of(mail);
          };
      trade(script, new Day(0, List.of(QUICK_SHOP), 1));
      named.add(isNamed[0]);
    }

    assertThat(named).startsWith(true, true, true, true).endsWith(false);
  }

  @Test
  void noRuleMaySeeAllOfABag() {
    Program program =
        rules -> {
          var tiers = rules.inTiers(1, 1);
          tiers.inAnyOrder();
          var keys = tiers.across(2);
          rules
              .rule("look", rules.bag(Day.class, keys, Day::door))
              .with(rules.bag(Coin.class, keys, Coin::place).all(Day::door))
              .fire((_, _, _) -> {});
        };

    assertThatThrownBy(() -> Schema.of(program, null)).hasMessageContaining("inAnyOrder()");
  }

  @Test
  void everyRunThatIsReadIsWhole() {
    assertThat(readsOnlyWholeRuns(script(true, BOTH))).isTrue();
  }

  @Test
  void aSealThatNamesNothingIsCaught() {
    Script script = script(true, BOTH);
    postman =
        (_, mail) ->
            List.of(
                mail.message() instanceof Message.Progress(Signal.Probe it)
                        && it.opening().isPresent()
                        && mail.phase().isSealed()
                    ? probe(mail.phase(), it, Optional.of(List.of()))
                    : mail);

    assertThat(readsOnlyWholeRuns(script)).isFalse();
  }

  @Test
  void aReportThatClaimsToHaveAcceptedEverythingIsCaught() {
    Script script = script(true, BOTH);
    postman =
        (from, mail) ->
            List.of(
                mail.message() instanceof Message.Progress(Signal.Answer it)
                    ? claimingAll(from, mail.phase(), it)
                    : mail);

    assertThat(readsOnlyWholeRuns(script)).isFalse();
  }

  private static Message.Mail claimingAll(int partition, Phase phase, Signal.Answer like) {
    List<Due> all =
        IntStream.range(0, partition).mapToObj(it -> new Due(it, partition, 1 << 30)).toList();
    var answer =
        new Signal.Answer(
            like.question(), like.term(), like.first(), like.report(), like.dues(), all);
    return new Message.Mail(0, phase, new Message.Progress(answer));
  }

  private static Message.Mail probe(Phase phase, Signal.Probe like, Optional<List<Due>> opening) {
    var probe =
        new Signal.Probe(like.question(), like.again(), opening, like.finalTerm(), like.passed());
    return new Message.Mail(0, phase, new Message.Progress(probe));
  }
}
