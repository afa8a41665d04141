package blackboard.sim;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.FRESH;
import static blackboard.check.Promise.ONCE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.check.Session;
import blackboard.client.AsyncSpace;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatChange;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A further space in a trial's storm, whose rows expire into a bag. Clients renew or remove them
 * just in time, while an operator pauses rules, restores copies, and deploys a mistyped age.
 *
 * <p>No row may go if its renewal was confirmed before any clock showed its deadline. Each other
 * row must go once, and the deploy must be refused.
 */
final class ExpiringHolds {
  static final String SAVED_IN_TIME = "expiry: rows renewed or removed in time";

  private static final String SPACE = "holds";
  private static final String COPY = "holds-copy";
  private static final int KEYS = 6;
  private static final Duration AGE = Duration.ofSeconds(1);
  private static final List<String> PAUSABLE = List.of("renew", "hop", "expire Hold");

  record Hold(long key, long id, Instant renewed, boolean isRenewed) {}

  /** From another key it is passed on to the row's. */
  record Renewal(long key, Hold hold) {}

  record Lapsed(long key, long id, boolean wasRenewed) {}

  record Archived(long key, long id, boolean wasRenewed) {}

  /** It keeps a run open, or a trigger waiting for another partition. */
  record Hop(long key, int left) {}

  record Kept(long key, Instant at) {}

  enum Pace {
    FREE,
    /** Renewals name their rows from any key. */
    FREE_FROM_AFAR,
    RUNS,
    TIERS,
    TIERS_IN_ANY_ORDER
  }

  record Holds(Pace pace, boolean byPriority, boolean isMistyped) implements Program {
    @Override
    public void define(Rules rules) {
      if (pace == Pace.RUNS) rules.inRuns();
      var tiers = pace.compareTo(Pace.TIERS) >= 0 ? rules.inTiers(1, 1) : null;
      if (tiers != null && pace == Pace.TIERS_IN_ANY_ORDER) tiers.inAnyOrder();
      var keys = tiers == null ? rules.ranged(KEYS) : tiers.across(KEYS);
      var kept = rules.table(Kept.class, keys, Kept::key);
      if (isMistyped) kept.expireAfter(AGE, Kept::at);
      var lapsed = rules.bag(Lapsed.class, keys, Lapsed::key);
      lapsed.refuseWrites(_ -> true, "only an expiry makes these");
      var holds = rules.table(Hold.class, keys, Hold::key, Hold::id);
      holds.expireAfter(AGE, Hold::renewed, lapsed, it -> new Lapsed(it.key, it.id, it.isRenewed));
      var archived = rules.bag(Archived.class, keys, Archived::key);
      rules
          .rule("archive", lapsed)
          .after(Duration.ofMillis(50))
          .fire((it, out) -> out.emit(archived, new Archived(it.key, it.id, it.wasRenewed)));
      var renewals = rules.bag(Renewal.class, keys, Renewal::key);
      boolean isDirect = pace == Pace.FREE_FROM_AFAR;
      rules
          .rule("pass on", renewals)
          .when(it -> !isDirect && it.key != it.hold.key)
          .fire((it, out) -> out.emit(renewals, new Renewal(it.hold.key, it.hold)));
      var renew = rules.rule("renew", renewals).when(it -> isDirect || it.key == it.hold.key);
      (byPriority ? renew.priority(it -> it.hold.id % 3) : renew)
          .with(kept.slot(it -> besideInTier(it.key)))
          .with(isDirect ? holds.rows(it -> it.hold.key) : holds.rows())
          .fire((it, _, rows, _) -> rows.put(it.hold));
      var hops = rules.bag(Hop.class, keys, Hop::key);
      rules
          .rule("hop", hops)
          .fire((hop, out) -> {
            if (hop.left > 0) out.emit(hops, new Hop(besideInTier(hop.key), hop.left - 1));
          });
    }

    private static long besideInTier(long key) {
      int half = KEYS / 2;
      return key / half * half + (key + 1) % half;
    }
  }

  private final World world;
  private final Dice dice;
  private final SimClients clients;
  private final Session trial;
  private final Session session;
  private final Holds program;
  private final SpaceSpec spec;

  /** By id. */
  private final Set<Long> savedInTime = new TreeSet<>();

  private final Set<Long> renewed = new TreeSet<>();
  private long written;

  private ExpiringHolds(
      World world, SimClients clients, Session trial, Session session, Holds program) {
    this.world = world;
    this.clients = clients;
    this.trial = trial;
    this.session = session;
    this.program = program;
    dice = world.dice();
    spec = session.any().storedSpec();
  }

  /** Ends a few seconds after the trial is told to stop, and adds to its verdict. */
  static CompletableFuture<?> run(
      World world, SimClients clients, Session trial, Predicate<SpaceSpec> needsDeploy) {
    Dice dice = world.dice();
    var program = new Holds(dice.pick(List.of(Pace.values())), dice.chance(0.3), false);
    return clients
        .create(SPACE, program, dice.nextInt(2, 5), false)
        .thenCompose(_ -> clients.open(SPACE))
        .thenCompose(session -> {
          var holds = new ExpiringHolds(world, clients, trial, session, program);
          Reviser.deployWhenAsked(
              world,
              () -> needsDeploy.test(holds.spec),
              () -> clients.upgradeAsRival(holds.spec.id(), program));
          return Futures.all(
                  List.of(
                      holds.repeat(holds::holdAndRenew),
                      holds.repeat(holds::holdAndRenew),
                      holds.repeat(holds::operate)))
              .thenCompose(_ -> holds.conclude());
        });
  }

  private CompletableFuture<Boolean> repeat(Supplier<CompletableFuture<?>> act) {
    return trial
        .rest(dice.spread(20, 500))
        .thenCompose(_ ->
            trial.isHurried() ? completedFuture(true) : act.get().thenCompose(_ -> repeat(act)));
  }

  private long latestMillis() {
    return world.weather().latestWallMillis();
  }

  private static Instant renewedFor(long deadlineMillis) {
    return Instant.ofEpochMilli(deadlineMillis).minus(AGE).plusNanos(1);
  }

  private CompletableFuture<?> holdAndRenew() {
    long deadline = latestMillis() + dice.spread(100, 1000);
    var hold = new Hold(dice.nextInt(KEYS), written++, renewedFor(deadline), false);
    return session
        .save(List.of(hold))
        .thenCompose(_ -> session.save(List.of(new Hop(dice.nextInt(KEYS), dice.nextInt(20)))))
        .thenCompose(_ -> trial.rest(Math.max(0, deadline - latestMillis() - dice.spread(20, 500))))
        .thenCompose(_ -> renewOrRemove(hold))
        .thenApply(_ -> latestMillis() < deadline && savedInTime.add(hold.id));
  }

  private CompletableFuture<?> renewOrRemove(Hold old) {
    if (dice.chance(0.2)) return session.removeRowOf(old);
    renewed.add(old.id);
    var hold = new Hold(old.key, old.id, renewedFor(latestMillis() + 1000), true);
    boolean needsRowsKey =
        program.pace == Pace.FREE
            || (program.pace == Pace.FREE_FROM_AFAR
                && !clients.operator().level().has(FormatChange.LAGS_OF_RENEWALS));
    long from = needsRowsKey || dice.nextBoolean() ? old.key : 0;
    return session.save(List.of(dice.chance(0.4) ? hold : new Renewal(from, hold)));
  }

  private CompletableFuture<?> operate() {
    if (dice.chance(0.15)) return deployMistyped();
    if (dice.chance(0.15)) return restoreCopy();
    String rule = dice.pick(PAUSABLE);
    return clients
        .pause(spec, rule, true)
        .thenCompose(_ -> trial.rest(dice.spread(100, 3000)))
        .thenCompose(
            _ -> dice.chance(0.3) && !trial.isHurried() ? deployMistyped() : completedFuture(true))
        .thenCompose(_ -> clients.pause(spec, rule, false));
  }

  private CompletableFuture<Boolean> deployMistyped() {
    var mistyped = new Holds(program.pace, program.byPriority, true);
    return session
        .save(List.of(new Kept(dice.nextInt(KEYS), Instant.ofEpochSecond(-1000))))
        .thenCompose(_ -> clients.upgradeJudged(spec.id(), mistyped, Deployment.DEFAULT))
        .handle((_, failure) -> {
          world.coverage().count("expiry: a mistyped age was deployed");
          return trial.verdict.check(
              ATOMIC,
              failure != null && Session.reason(failure).isPresent(),
              () -> "a deploy that would delete a stored row ended with " + failure);
        });
  }

  private CompletableFuture<?> restoreCopy() {
    var backups = new Backups(world, clients);
    Set<Long> inTime = new TreeSet<>(savedInTime);
    return backups
        .save(SPACE)
        .thenCompose(file -> backups.restore(file, COPY, OptionalInt.of(dice.nextInt(2, 5)), false))
        .thenCompose(_ -> clients.insist(() -> clients.operator().space(COPY)))
        .thenCompose(this::archiveOf)
        .thenAccept(archive -> {
          world.coverage().count("expiry: a copy was restored");
          checkNoneWentEarly(archive, inTime);
        })
        .thenCompose(_ -> backups.drop(COPY));
  }

  /** Once all rows have gone. */
  private CompletableFuture<List<Archived>> archiveOf(AsyncSpace space) {
    return isEmpty(space, List.of(Renewal.class, Hold.class, Lapsed.class))
        .thenCompose(isEmpty ->
            isEmpty
                ? clients.insist(() -> space.readAll(Match.of(Archived.class)))
                : clients.sleep(500).thenCompose(_ -> archiveOf(space)));
  }

  /** Each type's tuples become the next one's, so they are counted in that order. */
  private CompletableFuture<Boolean> isEmpty(
      AsyncSpace space, List<Class<? extends Record>> types) {
    if (types.isEmpty()) return completedFuture(true);
    return clients
        .insist(() -> space.count(Match.of(types.getFirst())))
        .thenCompose(count ->
            count > 0 ? completedFuture(false) : isEmpty(space, types.subList(1, types.size())));
  }

  private void checkNoneWentEarly(List<Archived> archive, Set<Long> inTime) {
    for (Archived it : archive) {
      trial.verdict.check(
          FRESH,
          it.wasRenewed || !inTime.contains(it.id),
          () -> it + " expired, though it was renewed or removed in time in " + program);
    }
    trial.verdict.check(
        ONCE, Set.copyOf(archive).size() == archive.size(), () -> "doubles in " + archive);
  }

  private CompletableFuture<?> conclude() {
    return archiveOf(session.any().within(Duration.ofSeconds(5)))
        .thenAccept(archive -> {
          world.coverage().add(SAVED_IN_TIME, savedInTime.size());
          checkNoneWentEarly(archive, savedInTime);
          List<Long> ended = archive.stream().filter(it -> it.wasRenewed).map(it -> it.id).toList();
          trial.verdict.check(
              ATOMIC,
              ended.containsAll(renewed),
              () -> "the rows " + renewed + " were renewed, and of those " + ended + " expired");
        });
  }
}
