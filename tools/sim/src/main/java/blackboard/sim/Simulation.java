package blackboard.sim;

import static blackboard.sim.SimClients.PROGRESS_NANOS;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Feature;
import blackboard.check.Promise;
import blackboard.check.Session;
import blackboard.check.Trial;
import blackboard.check.Verdict;
import blackboard.check.Workload;
import blackboard.check.workload.Bank;
import blackboard.check.workload.Histogram;
import blackboard.check.workload.Jobs;
import blackboard.check.workload.Relay;
import blackboard.check.workload.RelayProgram;
import blackboard.check.workload.Tally;
import blackboard.client.AsyncSpace;
import blackboard.core.machine.Machine;
import blackboard.wire.FormatLevel;
import blackboard.wire.RefusalCode;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Symptoms.AwaitedRun;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * One seed's story: a cluster starts, a workload runs through a storm of faults, everything heals,
 * and then the workload must finish, the promises must have held and the replicas must agree.
 */
final class Simulation {
  private static final String SPACE = "trial";
  private static final double LONG_SHARE = 0.008;

  /**
   * The share of seeds that start at the floor, and the share of those that leave it in the storm.
   */
  private static final double UPGRADING_SHARE = 0.4;

  private static final double FINALIZING_SHARE = 0.75;

  /**
   * What is to happen. A seed draws all of it; a scripted test may then change some.
   *
   * @param stormFromBirth whether faults begin before the cluster and the space exist
   */
  record Plan(
      int nodes,
      int partitions,
      Workload workload,
      List<Fault> faults,
      long faultGapNanos,
      long stormNanos,
      long pauseMillis,
      boolean stormFromBirth) {

    static Plan draw(Dice dice) {
      double share = dice.pick(List.of(0.15, 0.4, 1.0));
      // Links close, and groups come to rest, only when little happens for a long time.
      boolean idle = dice.chance(0.03);
      // The tree of reports has a second level only above 33 partitions.
      boolean wide = !idle && dice.chance(0.01);
      return new Plan(
          dice.pick(List.of(1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6)),
          wide ? dice.nextInt(34, 40) : dice.pick(List.of(1, 2, 2, 3, 3, 4, 5, 7)),
          drawWorkload(dice),
          Arrays.stream(Fault.values()).filter(_ -> dice.chance(share)).toList(),
          dice.spread(200 * MILLIS, 1500 * MILLIS) * (idle ? 5 : 1),
          idle ? 40 * SECONDS : dice.spread(2 * SECONDS, 8 * SECONDS),
          idle ? dice.spread(3000, 20_000) : dice.spread(wide ? 200 : 30, 300),
          dice.chance(0.15));
    }

    /** A storm that outlasts the time for which replies are kept. It costs forty of the others. */
    static Plan drawLong(Dice dice) {
      return new Plan(
          dice.pick(List.of(1, 3, 3, 3, 4)),
          dice.nextInt(1, 4),
          new RandomWorkload(dice, 4, true),
          Arrays.stream(Fault.values()).filter(_ -> dice.nextBoolean()).toList(),
          dice.spread(20 * SECONDS, 200 * SECONDS),
          LongWaits.STORM_MILLIS * MILLIS,
          dice.spread(20_000, 60_000),
          false);
    }

    private static Workload drawWorkload(Dice dice) {
      // A few seeds write enough to fill channels and to grow trees of several levels.
      int batch = (int) (dice.chance(0.05) ? dice.spread(10, 60) : dice.spread(1, 6));
      return switch (dice.nextInt(8)) {
        case 0 -> new Relay(batch, dice.nextInt(2, 20), true);
        case 1 -> new Bank((int) dice.spread(2, 100), batch);
        case 2 -> new Jobs(batch);
        case 3 -> new Tally(batch);
        case 4 ->
            dice.nextBoolean()
                ? new Histogram(dice.nextBoolean())
                : new RandomWorkload(dice, batch);
        case 5 -> dice.chance(0.3) ? new Market(dice) : new RandomWorkload(dice, batch);
        default -> new RandomWorkload(dice, batch);
      };
    }

    Plan with(Workload other, List<Fault> otherFaults) {
      return new Plan(3, 4, other, otherFaults, faultGapNanos, stormNanos, pauseMillis, false);
    }
  }

  private record Running(
      SpaceSpec spec,
      Session session,
      Trial trial,
      MirrorAudit mirror,
      CompletableFuture<?> stopped) {}

  final World world;

  private final Plan plan;
  private final SimCluster cluster;
  private final SimClients clients;
  private final Operator operator;
  private final Nemesis nemesis;
  private double cutChance = 0.1;
  private double enduranceChance = 0.1;
  private OptionalLong finalizeAfterNanos = OptionalLong.empty();
  private boolean stopping;

  Simulation(World world, Plan plan, UnaryOperator<Machine> tamper) {
    this(world, plan, tamper, FormatLevel.NEWEST);
  }

  private Simulation(World world, Plan plan, UnaryOperator<Machine> tamper, FormatLevel first) {
    this.world = world;
    this.plan = plan;
    if (plan.workload instanceof RandomWorkload random) {
      random.fitTo(plan.partitions);
      random.allowConnectors(plan.partitions);
    }
    Sizes sizes = Sizes.draw(world.dice()).startingAt(first);
    world.note(plan + " " + sizes);
    cluster = new SimCluster(world, sizes, plan.nodes, tamper);
    clients = new SimClients("clients", world, cluster);
    operator = new Operator(world, cluster, clients);
    nemesis = new Nemesis(world, cluster, clients, operator);
  }

  Simulation(World world, Plan plan) {
    this(world, plan, UnaryOperator.identity());
  }

  static Simulation of(long seed, Focus focus, Consumer<String> log) {
    World world = World.of(seed, log);
    // With dice of their own, the levels leave the rest of a seed's plan as it is.
    Dice levels = new Dice(~seed);
    FormatLevel first = drawFirstLevel(focus, levels);
    boolean upgrades = !first.isAtLeast(FormatLevel.NEWEST);
    Simulation simulation = draw(world, focus, first);
    if (upgrades && focus != Focus.FLOOR && levels.chance(FINALIZING_SHARE)) {
      simulation.finalizeAfterNanos = OptionalLong.of(levels.nextLong(simulation.plan.stormNanos));
    }
    return simulation;
  }

  private static FormatLevel drawFirstLevel(Focus focus, Dice levels) {
    if (focus == Focus.FLOOR || levels.chance(UPGRADING_SHARE)) return FormatLevel.FLOOR;
    return FormatLevel.NEWEST;
  }

  private static Simulation draw(World world, Focus focus, FormatLevel first) {
    if (focus == Focus.LONG || (focus.isEven() && world.dice().chance(LONG_SHARE))) {
      // Keys are promised only to clocks that gain less than a minute in ten.
      world.weather().keepClocksTrue();
      return new Simulation(world, Plan.drawLong(world.dice()), UnaryOperator.identity(), first);
    }
    var simulation =
        new Simulation(
            world,
            focus.apply(Plan.draw(world.dice()), world.dice()),
            UnaryOperator.identity(),
            first);
    if (world.dice().chance(0.7)) {
      simulation.cluster.letPickIds();
    }
    if (focus == Focus.LASTING) {
      simulation.enduranceChance = 1;
    }
    if (focus == Focus.LOSSES) {
      simulation.cluster.replicas = ClusterMap.MOST_REPLICAS;
    }
    if (focus == Focus.CUTS) {
      simulation.cutChance = 1;
    }
    return simulation;
  }

  /**
   * Returns the checkers' verdict, or throws a {@link SimulationFailure} if it never gets that far.
   */
  Verdict run() {
    // A copy from the cluster's first moments says that its node is a group's only voter.
    world
        .timeline()
        .after(
            world.dice().spread(5 * MILLIS, 500 * MILLIS), () -> nemesis.backUp(cluster.node(1)));
    if (!plan.stormFromBirth) {
      cluster.await("a new cluster", PROGRESS_NANOS, cluster::unrest);
    }
    if (cluster.replicas > ClusterMap.USUAL_REPLICAS) {
      // Or the control group would shrink to three while the trial's space is replaced.
      clients.await(clients.create("lasting", new RelayProgram(), 1, false));
    }
    CompletableFuture<Running> starting = start();
    if (!plan.stormFromBirth) {
      clients.await(starting, () -> "creating the space");
    }
    var cutOffs = world.network().cutOffsOf(clients.process.address());
    finalizeAfterNanos.ifPresent(nanos -> world.timeline().after(nanos, this::finalizeUpgrade));
    nemesis.rage(plan.faults, plan.faultGapNanos);
    world.timeline().runFor(plan.stormNanos);

    nemesis.heal();
    Running running = clients.await(starting, () -> "creating the space");
    stopping = true;
    running.trial.stop();
    running.mirror.stop();
    running.session.history.outages.addAll(nemesis.outages());
    running.session.history.cutOffs.addAll(cutOffs);
    running.session.history.clocksKeptTime =
        clients.process.neverGainedOn(world.weather().slowestClockRate());
    Verdict verdict = conclude(running);
    if (verdict.passed() && world.dice().chance(cutChance)) {
      workAroundACut(running.session);
    }
    if (verdict.passed() && world.dice().chance(0.25)) {
      succeed(running);
    }
    if (verdict.passed() && world.dice().chance(enduranceChance)) {
      new Endurance(world, cluster, clients).run(this::rest);
    }
    count(running.session, verdict);
    if (verdict.passed()) {
      rest();
      cluster.checkReplicasAgree();
      cluster.await("a status that shows no stall", PROGRESS_NANOS, this::falseAlarm);
    }
    return verdict;
  }

  private Optional<String> falseAlarm() {
    var health = cluster.health();
    var runs = health.symptoms().values().stream().flatMap(node -> node.runs().stream()).toList();
    // A restored copy may be left with a paused rule, and its run then really waits.
    List<String> paused =
        runs.stream()
            .filter(run -> run.why().contains("a paused rule"))
            .map(AwaitedRun::space)
            .toList();
    boolean isAlarmed =
        health.badLinks().all().stream().anyMatch(link -> link.state().equals("cut"))
            || runs.stream().anyMatch(run -> run.millis() > 0 && !paused.contains(run.space()));
    return isAlarmed ? Optional.of(health.symptoms().toString()) : Optional.empty();
  }

  /** Unless a loss has been accepted, a space that asks for a deploy has simply stalled. */
  private boolean needsDeploy(SpaceSpec space) {
    return operator.hasAcceptedLoss()
        && cluster.map().flatMap(map -> map.space(space.id())).isPresent()
        && cluster.nodes().stream()
            .flatMap(node -> node.status().stream())
            .flatMap(status -> status.problems().stream())
            .anyMatch(it ->
                it.startsWith("space " + space.name() + " ")
                    && it.contains(RefusalCode.NEEDS_DEPLOY.words()));
  }

  private void finalizeUpgrade() {
    world.note("the operator finalizes the upgrade");
    world.demand(
        operator.finalizeUpgrade(), _ -> world.coverage().count("levels: finalized in a storm"));
  }

  private void rest() {
    clients.await(operator.granted(), () -> "the operator's requests");
    cluster.await(
        "rest",
        PROGRESS_NANOS,
        () -> {
          operator.drainReturners();
          operator.restartStranded();
          operator.removeOverwritten();
          return cluster.unrest();
        });
  }

  /** With one node on neither side of a cut, every group has a majority, so work must go on. */
  private void workAroundACut(Session session) {
    rest();
    if (cluster.staying().size() < 3) {
      return;
    }
    List<List<String>> sides = nemesis.sidesAround(world.dice().pick(cluster.staying()));
    world.note("cut " + sides.getFirst() + " <-> " + sides.getLast() + " until work has gone on");
    Runnable out = world.network().cut(sides.getFirst(), sides.getLast());
    Runnable back = world.network().cut(sides.getLast(), sides.getFirst());
    for (int i = 0; i < 3; i++) {
      world.timeline().runFor(world.dice().nextLong(2 * SECONDS));
      clients.await(
          session.insist(AsyncSpace::freshVersion),
          () -> "a partial cut; " + session.lastSetback());
    }
    world.coverage().count("network: versions were made around a cut");
    session.reach(Feature.PARTIAL_CUT);
    out.run();
    back.run();
  }

  /** A second, short storm, in which another space takes the finished one's name. */
  private void succeed(Running running) {
    var succession =
        new SpaceReplacement(
            world, clients, running.session, running.spec, running.trial.revisions().getLast());
    clients.await(succession.prepare(), () -> "backing up the finished space");
    nemesis.rage(plan.faults, Math.min(plan.faultGapNanos, SECONDS / 2));
    world.timeline().runFor(world.dice().nextLong(SECONDS));
    CompletableFuture<?> replaced = succession.run();
    world.timeline().runUntil(replaced::isDone, 3 * SECONDS);
    nemesis.heal();
    clients.await(replaced, () -> "replacing the space");
    clients.await(succession.judge(), () -> "reading the space's successor");
  }

  private CompletableFuture<?> grow(Session session) {
    if (plan.stormNanos >= 10 * SECONDS || !world.dice().chance(0.1)) return completedFuture(true);
    boolean nests = plan.stormNanos % 4 != 0;
    if (nests) world.coverage().count("program: a nested record gained a field");
    Growth growth = nests ? new GrowingLabels() : new GrowingProgram();
    return GrowingRecords.run(growth, world, clients, session, this::needsDeploy);
  }

  private CompletableFuture<?> retryJobs(Session session) {
    // The choice takes no dice, so it leaves the other seeds' storms as they are.
    boolean isChosen = plan.stormNanos < 10 * SECONDS && plan.stormNanos % 11 == 1;
    return isChosen
        ? RetriedJobs.run(world, clients, session, this::needsDeploy)
        : completedFuture(true);
  }

  private CompletableFuture<?> expireHolds(Session session) {
    boolean isChosen = plan.stormNanos < 10 * SECONDS && plan.stormNanos % 13 == 1;
    return isChosen
        ? ExpiringHolds.run(world, clients, session, this::needsDeploy)
        : completedFuture(true);
  }

  private CompletableFuture<?> completeHastily(Session session) {
    boolean isChosen = plan.stormNanos < 10 * SECONDS && plan.stormNanos % 7 == 1;
    return isChosen
        ? HastyCompletions.run(world, clients, session, this::needsDeploy)
        : completedFuture(true);
  }

  private CompletableFuture<?> follow() {
    boolean isChosen = plan.stormNanos < 10 * SECONDS && plan.stormNanos % 5 == 2;
    return isChosen
        ? new FollowerAudit(world, cluster, clients, SPACE, () -> stopping).run()
        : completedFuture(true);
  }

  private CompletableFuture<?> copy(Session session, ReplicaSnapshots snapshots) {
    return plan.workload.traced() && world.dice().chance(0.2)
        ? session
            .rest(world.dice().nextLong(plan.stormNanos / MILLIS))
            .thenCompose(_ -> new CopyAudit(world, clients, session, snapshots).run())
        : completedFuture(true);
  }

  /** A stall must not hide a wrong answer, so a broken promise is reported before it. */
  private Verdict conclude(Running running) {
    try {
      clients.await(running.stopped, running.trial::state);
      world.note("the clients have stopped");
      // Timers are judged only over a time in which no lead moves. A clock that gains far more
      // than the guarantees allow makes its node find its links slow, and hand its leads on.
      Runnable drift =
          plan.workload.timerWaitMillis() > 0 ? world.weather().makeClocksAgree() : () -> {};
      var verdict = clients.await(running.trial.finish(), running.trial::state);
      drift.run();
      return verdict.get();
    } catch (SimulationFailure stall) {
      Verdict soFar = running.trial.judgeUnfinished();
      world.note("the verdict on the history so far:\n" + soFar);
      if (soFar.passed()) {
        throw stall;
      }
      return soFar;
    }
  }

  private CompletableFuture<Running> start() {
    List<Program> programs = plan.workload.revisions();
    return clients
        .create(SPACE, programs.getFirst(), plan.partitions, plan.workload.traced())
        .thenCompose(spec ->
            clients
                .open(SPACE)
                .thenApply(session -> {
                  Trial trial = new Trial(plan.workload, session, plan.pauseMillis);
                  ReplicaSnapshots snapshots = new ReplicaSnapshots(cluster, spec);
                  audit(new SnapshotAudit(world, snapshots, trial.revisions(), session), session);
                  var mirror =
                      new MirrorAudit(
                          world, clients, session, snapshots, trial.revisions().getFirst().types());
                  if (world.dice().chance(0.5)) {
                    mirror.start();
                  }
                  var reviser =
                      new Reviser(
                          world, clients, session, trial.revisions(), plan.stormNanos / MILLIS);
                  reviser.deployWhenAsked(spec.id(), () -> needsDeploy(spec));
                  var revised = reviser.run(spec);
                  return new Running(
                      spec,
                      session,
                      trial,
                      mirror,
                      CompletableFuture.allOf(
                          trial.start(),
                          revised,
                          copy(session, snapshots),
                          follow(),
                          grow(session),
                          retryJobs(session),
                          expireHolds(session),
                          completeHastily(session)));
                }));
  }

  private void audit(SnapshotAudit audit, Session session) {
    world.demand(
        clients
            .sleep(world.dice().spread(300, 3000) + plan.pauseMillis)
            .thenCompose(_ -> session.any().freshVersion())
            .handle((fresh, _) -> Optional.ofNullable(fresh)),
        fresh -> {
          if (!stopping) {
            fresh.ifPresent(it -> audit.check(it.version()));
            audit(audit, session);
          }
        });
  }

  private void count(Session session, Verdict verdict) {
    Coverage coverage = world.coverage();
    coverage.count("workload: " + plan.workload.getClass().getSimpleName());
    session.history.writes.forEach(write -> coverage.count("client: tuple " + write.result()));
    coverage.add("client: reads", session.history.reads.size());
    coverage.add("client: takes", session.history.takes.size());
    coverage.add("client: leases", session.history.leases.size());
    coverage.add("client: finishes seen under load", session.history.finishes.size());
    Set<Feature> reached = session.reached();
    if (coverage.of("fault: partial cut") > 0) {
      reached.add(Feature.PARTIAL_CUT);
    }
    if (coverage.of(Nemesis.RETURNED) > 0) {
      reached.add(Feature.RETURN);
    }
    coverage.add(
        "tiers: gained, and runs came apart", reached.contains(Feature.RUNS_APART) ? 1 : 0);
    FeaturePairs.count(coverage, reached, session.any().schema().inRuns());
    for (Promise promise : Promise.values()) {
      coverage.add("checks of promise " + promise.number(), verdict.checked(promise));
    }
  }
}
