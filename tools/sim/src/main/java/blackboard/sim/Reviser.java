package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Feature;
import blackboard.check.Session;
import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Pauses rules, upgrades, gains tiers and rolls back during a storm, and ends on the workload's
 * last program.
 */
final class Reviser {
  private final World world;
  private final Dice dice;
  private final SimClients clients;
  private final Session session;
  private final List<Schema> programs;
  private final long stormMillis;
  private int current;
  private boolean gained;

  Reviser(
      World world, SimClients clients, Session session, List<Schema> programs, long stormMillis) {
    this.world = world;
    this.dice = world.dice();
    this.clients = clients;
    this.session = session;
    this.programs = programs;
    this.stormMillis = stormMillis;
  }

  CompletableFuture<SpaceSpec> run(SpaceSpec spec) {
    boolean last = current == programs.size() - 1;
    if (last && (session.isHurried() || dice.chance(programs.size() == 1 ? 0.7 : 0.25))) {
      return spec.revision() == 1
          ? completedFuture(spec)
          : clients.insist(() -> clients.operator().awaitRevision(spec));
    }
    return session
        .rest(dice.nextLong(stormMillis / (programs.size() + 1)))
        .thenCompose(_ -> revise(spec))
        .thenCompose(this::run);
  }

  /** After an accepted loss, status may ask for a deploy, and the operator then makes one. */
  void deployWhenAsked(int space, BooleanSupplier isAsked) {
    deployWhenAsked(world, isAsked, () -> deployAgain(space));
  }

  static void deployWhenAsked(
      World world, BooleanSupplier isAsked, Supplier<CompletableFuture<?>> deploy) {
    world
        .timeline()
        .after(
            5 * Timeline.SECONDS,
            () ->
                world.demand(
                    isAsked.getAsBoolean()
                        ? deploy.get().thenApply(_ -> true)
                        : completedFuture(true),
                    _ -> deployWhenAsked(world, isAsked, deploy)));
  }

  private CompletableFuture<Boolean> deployAgain(int space) {
    world.note("the operator deploys again, as status asks");
    int index = current;
    return clients
        .upgradeAsRival(space, programs.get(index).program())
        .thenCompose(_ -> index == current ? completedFuture(true) : deployAgain(space));
  }

  private CompletableFuture<SpaceSpec> revise(SpaceSpec spec) {
    if (current > 0 && !session.isHurried() && dice.chance(0.35)) {
      return deploy(spec, dice.nextInt(current), Feature.ROLLBACK);
    }
    if (current < programs.size() - 1 && dice.chance(0.7)) {
      return deploy(spec, current + 1, Feature.UPGRADE);
    }
    return pause(spec, dice.pick(programs.get(current).rules()).name());
  }

  private CompletableFuture<SpaceSpec> deploy(SpaceSpec spec, int index, Feature feature) {
    world.coverage().count(feature == Feature.UPGRADE ? "program: upgrade" : "program: rollback");
    session.reach(feature);
    current = index;
    Program next = programs.get(index).program();
    Gain gain = next instanceof RandomProgram random ? random.gain() : null;
    return gain != null && !gained && index + 1 == gain.revision()
        ? gainTiers(spec, next, gain)
        : clients.upgradeJudged(spec.id(), next);
  }

  private CompletableFuture<SpaceSpec> gainTiers(SpaceSpec spec, Program next, Gain gain) {
    gained = true;
    CompletableFuture<?> ready =
        gain.staysJoint() ? session.save(List.of(new Gain.Joined(0, 0))) : completedFuture(true);
    return ready.thenCompose(_ -> {
      if (gain.table(spec.partitions()).tiers() == 1) {
        world.coverage().count("tiers: declared for too few partitions");
      } else {
        session.reach(Feature.GAINED_TIERS);
        world.coverage().count("tiers: gained");
        world.coverage().add("tiers: gained, begun in mid-storm", session.isHurried() ? 0 : 1);
        world.coverage().add("tiers: gained, and stayed joint", gain.staysJoint() ? 1 : 0);
      }
      return clients.upgradeJudged(spec.id(), next);
    });
  }

  /** In a long storm a pause may hold up one run for longer than replies are kept. */
  private CompletableFuture<SpaceSpec> pause(SpaceSpec spec, String rule) {
    world.coverage().count("program: rule paused");
    session.reach(Feature.PAUSE);
    long longest = stormMillis < LongWaits.STORM_MILLIS ? 500 : stormMillis * 3 / 4;
    return clients
        .pause(spec, rule, true)
        .thenCompose(_ -> session.rest(dice.nextLong(longest)))
        .thenCompose(_ -> clients.pause(spec, rule, false));
  }
}
