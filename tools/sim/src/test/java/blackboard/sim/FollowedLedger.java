package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.backup.Promoter;
import blackboard.backup.Replay;
import blackboard.backup.Standby;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.wire.control.Promotion;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/** A small bank, and what the tests of followers and standbys do with it. */
abstract class FollowedLedger {
  record Account(long id, long cents) {}

  record Debit(long from, long to) {}

  record Credit(long to) {}

  record Receipt(long id) {}

  record Alarm(long id) {}

  /** A cent is in an account, or on its way in a credit. */
  record Ledger(boolean inRuns, boolean hasAlarms) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var accounts = rules.table(Account.class, ids, Account::id);
      var credits = rules.bag(Credit.class, ids, Credit::to);
      var receipts = rules.bag(Receipt.class, ids, Receipt::id);
      rules
          .rule("debit", rules.bag(Debit.class, ids, Debit::from))
          .with(accounts.existing(Debit::from))
          .fire((debit, from, out) -> {
            from.set(new Account(debit.from(), from.get().cents() - 1));
            out.emit(credits, new Credit(debit.to()));
            out.emit(receipts, new Receipt(debit.to()));
          });
      rules
          .rule("credit", credits)
          .with(accounts.existing(Credit::to))
          .fire((credit, to, _) -> to.set(new Account(credit.to(), to.get().cents() + 1)));
      if (hasAlarms) rules.bag(Alarm.class, ids, Alarm::id).expireAfter(Duration.ofSeconds(100));
    }
  }

  static final int ACCOUNTS = 20;
  static final Follower.Options USUAL =
      new Follower.Options(Duration.ofMillis(500), Duration.ofDays(1));

  final SimTarget target = new SimTarget();
  final List<String> caveats = new ArrayList<>();
  Script script;
  Client client;
  FollowedPoints saved;
  int names;

  /** The standby has every write from before this. */
  long standbyNanos;

  void start(boolean inRuns) {
    start(new Script(4, 3, new Ledger(inRuns, true)));
  }

  void start(Script with) {
    script = with;
    client = script.clients.operator();
    saved = new FollowedPoints(script.world, script.cluster);
    script.await(
        script.space.write(
            LongStream.range(0, ACCOUNTS).mapToObj(id -> new Account(id, 0)).toList()));
  }

  CompletableFuture<Follower> starting(Client by, SimTarget to, Follower.Options options) {
    return Follower.start(by, "test", to, options, script.clients.process, saved);
  }

  Follower follow(Follower.Options options) {
    Follower follower = script.await(starting(client, target, options));
    catchUp();
    return follower;
  }

  void catchUp() {
    int turns = saved.turns + 2;
    assertThat(script.world.timeline().runUntil(() -> saved.turns >= turns, 100 * SECONDS))
        .isTrue();
  }

  void transferFor(long nanos) {
    for (long spent = 0; spent < nanos; spent += 20 * MILLIS) {
      Dice dice = script.world.dice();
      var _ = script.space.write(new Debit(dice.nextInt(ACCOUNTS), dice.nextInt(ACCOUNTS)));
      script.runFor(20 * MILLIS);
    }
  }

  Replay replay(Optional<Instant> at) throws IOException {
    return Replay.of(target, at, Runnable::run, caveats::add);
  }

  AsyncSpace restore(Optional<Instant> at) throws IOException {
    String name = "copy" + names++;
    try (Replay replay = replay(at)) {
      script.await(
          Restore.from(
              client,
              replay,
              new Restore.Wishes(Optional.of(name), OptionalInt.of(2), OptionalInt.empty())));
    }
    return script.await(client.space(name));
  }

  long count(AsyncSpace space, Class<? extends Record> type) {
    return script.await(space.count(Match.of(type)));
  }

  void assertBalanced(AsyncSpace copy) {
    assertThat(script.await(copy.await(Duration.ofSeconds(20))).finished()).isTrue();
    List<Account> accounts = script.await(copy.readAll(Match.of(Account.class)));
    assertThat(accounts).hasSize(ACCOUNTS);
    assertThat(accounts.stream().mapToLong(Account::cents).sum()).isZero();
  }

  void assertEveryPointIsRight() {
    assertThat(saved.check(target, 0)).isEqualTo(saved.points.size());
  }

  long wholePoints() {
    return saved.points.stream().filter(it -> it.since().isEmpty()).count();
  }

  Throwable failureOf(CompletableFuture<?> call) {
    assertThat(script.world.timeline().runUntil(call::isDone, 100 * SECONDS)).isTrue();
    return call.exceptionNow();
  }

  CompletableFuture<Point> standBy(SimTarget from) {
    return standBy(client, from, script.clients.process);
  }

  CompletableFuture<Point> standBy(Client by, SimTarget from, Executor files) {
    return standBy(by, from, files, "standby");
  }

  CompletableFuture<Point> standBy(Client by, SimTarget from, Executor files, String name) {
    var wishes =
        new Restore.Wishes(
            Optional.of(name),
            OptionalInt.of(2),
            OptionalInt.empty(),
            Optional.empty(),
            false,
            caveats::add);
    return Standby.run(by, from, wishes, files, Runnable::run, (_, until) -> standbyNanos = until);
  }

  CompletableFuture<?> promoting(Promotion how) {
    return Promoter.promote(client, "standby", how, 10_000);
  }

  AsyncSpace promote(Promotion how) {
    script.await(promoting(how));
    return script.await(client.space("standby"));
  }

  /** A follower that is killed can do nothing more to its target. */
  Runnable followUntilKilled(Follower.Options options) {
    boolean[] isKilled = {false};
    Follower follower = script.await(starting(client, target.failing(() -> isKilled[0]), options));
    catchUp();
    return () -> {
      assertThat(follower.ended()).isNotDone();
      isKilled[0] = true;
      follower.ended().complete(true);
    };
  }

  /** Lets a follower's pins run out, and the nodes drop its version. */
  void outlastPins() {
    for (int i = 0; i < 12; i++) {
      script.await(script.space.freshVersion());
      script.runFor(5 * SECONDS);
    }
  }
}
