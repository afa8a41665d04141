package blackboard.sim;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.FRESH;
import static blackboard.check.Promise.SERIAL;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.check.Feature;
import blackboard.check.History;
import blackboard.check.Session;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Drops a trial's finished space, and gives its name to a restored copy or to an empty space.
 * Clients open that name throughout. They must never get a part of the copy, nor anything from the
 * old space once its drop has ended.
 */
final class SpaceReplacement {
  private static final String PARKED = "parked tasks";

  /** By type, each tuple's bytes in sorted order, and under {@link #PARKED} those tasks. */
  private record Contents(Map<String, List<String>> lines) {
    List<String> of(String type) {
      return lines.getOrDefault(type, List.of());
    }
  }

  private final World world;
  private final Dice dice;
  private final SimClients clients;
  private final Backups backups;
  private final Session session;
  private final SpaceSpec old;
  private final Schema schema;
  private final List<RuleDef> paused = new ArrayList<>();
  private Contents expected = new Contents(Map.of());
  private Optional<Backups.File> file = Optional.empty();
  private String cursor = "";
  private boolean dropped;
  private boolean done;

  SpaceReplacement(World world, SimClients clients, Session session, SpaceSpec old, Schema schema) {
    this.world = world;
    this.dice = world.dice();
    this.clients = clients;
    this.backups = new Backups(world, clients);
    this.session = session;
    this.old = old;
    this.schema = schema;
  }

  /** Before the storm. A copy is compared only where no timer could change it. */
  CompletableFuture<?> prepare() {
    boolean timed = schema.changesWithTime();
    return session
        .insist(space -> space.watch(Match.of(dice.pick(schema.types()).name())))
        .thenAccept(it -> cursor = it)
        .thenCompose(_ -> timed || dice.chance(0.3) ? completedFuture(true) : backUp());
  }

  private CompletableFuture<Boolean> backUp() {
    return contents(session.any())
        .thenCompose(before ->
            pauseIdleRules(before)
                .thenCompose(_ -> backups.save(old.name()))
                .thenCompose(saved ->
                    contents(session.any())
                        .thenApply(after -> {
                          // A write whose result was unknown may have landed meanwhile.
                          if (after.equals(before)) {
                            expected = after;
                            file = Optional.of(saved);
                          }
                          return true;
                        })));
  }

  /** These hold no trigger, so the space stays finished. */
  private CompletableFuture<?> pauseIdleRules(Contents contents) {
    if (dice.nextBoolean()) {
      schema.rules().stream()
          .filter(rule -> contents.of(rule.trigger().name()).isEmpty())
          .forEach(paused::add);
    }
    return CompletableFuture.allOf(
        paused.stream()
            .map(rule -> clients.pause(old, rule.name(), true))
            .toArray(CompletableFuture<?>[]::new));
  }

  CompletableFuture<?> run() {
    var probing = probe().thenCombine(probe(), Boolean::logicalAnd);
    return backups
        .drop(old.name())
        .thenRun(() -> dropped = true)
        .thenCompose(_ ->
            file.isPresent()
                ? backups.restore(file.get(), old.name())
                : clients.create(old.name(), schema.program(), 2, true).thenApply(_ -> true))
        .thenCompose(_ -> clients.sleep(dice.nextLong(1000)))
        .thenRun(() -> done = true)
        .thenCompose(_ -> probing);
  }

  /** After the storm. */
  CompletableFuture<?> judge() {
    session.reach(Feature.REDEPLOY);
    world.coverage().count(file.isPresent() ? "backups: took a name over" : "program: redeployed");
    return clients
        .insist(() ->
            clients.operator().currentMap().thenCompose(_ -> clients.operator().space(old.name())))
        .thenCompose(heir ->
            contents(heir)
                .thenAccept(found ->
                    found.lines.forEach((what, lines) ->
                        session.verdict.check(
                            ATOMIC,
                            lines.equals(expected.of(what)),
                            () ->
                                "the successor's %s are %s, not %s"
                                    .formatted(what, lines, expected.of(what)))))
                .thenCompose(_ -> succeeds(heir.poll(cursor, Record.class, Duration.ZERO)))
                .thenAccept(served ->
                    session.verdict.check(FRESH, !served, () -> "a watch outlived its space"))
                .thenCompose(_ -> file.isPresent() ? checkPaused(heir) : completedFuture(true)));
  }

  private CompletableFuture<Boolean> checkPaused(AsyncSpace heir) {
    session.reach(Feature.RESTORE);
    Optional<Record> trigger =
        session.history.writes.stream()
            .map(History.Write::tuple)
            .filter(
                tuple -> paused.stream().anyMatch(it -> !isInput(it.trigger()) && holds(it, tuple)))
            .findFirst();
    if (trigger.isEmpty()) {
      return completedFuture(true);
    }
    world.coverage().count("backups: a restored rule was paused");
    return clients
        .insist(() -> heir.once("held").write(trigger.get()))
        .thenCompose(_ -> clients.insist(() -> heir.await(Duration.ofSeconds(1))))
        .thenApply(progress ->
            session.verdict.check(
                SERIAL, !progress.finished(), () -> "a copy finished past a rule that was paused"));
  }

  /** A paused rule holds a tuple unless its {@code when} turns it down. */
  private static boolean holds(RuleDef rule, Record tuple) {
    try {
      return rule.trigger().recordClass().isInstance(tuple)
          && (rule.guard() == null || rule.guard().test(tuple));
    } catch (RuntimeException _) {
      return true;
    }
  }

  /** A rule that is not paused may then consume the trigger, and the copy rightly finish. */
  private boolean isInput(TupleType type) {
    return schema.rules().stream()
        .filter(rule -> !paused.contains(rule))
        .flatMap(rule -> rule.inputs().stream())
        .anyMatch(input -> input.type().id() == type.id());
  }

  private CompletableFuture<Boolean> probe() {
    if (done) {
      return completedFuture(true);
    }
    boolean wasDropped = dropped;
    CompletableFuture<AsyncSpace> opened =
        dice.chance(0.2) ? completedFuture(session.any()) : clients.any().space(old.name());
    return succeeds(
            opened.thenCompose(space -> {
              AsyncSpace brief = space.within(Duration.ofMillis(500));
              if (space.spec().id() != old.id()) {
                return checkWhole(brief);
              }
              return wasDropped ? checkDead(brief) : completedFuture(true);
            }))
        .thenCompose(_ -> clients.sleep(dice.spread(10, 200)))
        .thenCompose(_ -> probe());
  }

  private CompletableFuture<Boolean> checkWhole(AsyncSpace heir) {
    TupleType type = dice.pick(schema.types());
    return read(heir, type)
        .thenApply(lines ->
            session.verdict.check(
                ATOMIC,
                lines.equals(expected.of(type.name())),
                () ->
                    "a client read %d of %d tuples of a space's successor"
                        .formatted(lines.size(), expected.of(type.name()).size())));
  }

  private CompletableFuture<Boolean> checkDead(AsyncSpace space) {
    if (session.history.writes.isEmpty()) {
      return completedFuture(true);
    }
    world.coverage().count("client: wrote to a dropped space");
    Record tuple = dice.pick(session.history.writes).tuple();
    return space
        .write(tuple)
        .thenApply(
            _ -> session.verdict.check(ATOMIC, false, () -> "a dropped space saved " + tuple));
  }

  private static CompletableFuture<Boolean> succeeds(CompletableFuture<?> call) {
    return call.thenApply(_ -> true)
        .exceptionallyCompose(failure ->
            failure.getCause() instanceof BlackboardException
                ? completedFuture(false)
                : failedFuture(failure));
  }

  private CompletableFuture<Contents> contents(AsyncSpace any) {
    AsyncSpace space = any.within(Duration.ofSeconds(5));
    Map<String, List<String>> lines = new TreeMap<>();
    return clients
        .insist(() -> space.await(Duration.ofSeconds(20)))
        .thenCompose(_ -> clients.insist(() -> space.parked(AsyncSpace.MAX_PAGE)))
        .thenCompose(parked -> {
          lines.put(
              PARKED,
              sorted(parked.tasks(), it -> it.rule() + " on " + it.trigger() + ": " + it.error()));
          return CompletableFuture.allOf(
              schema.types().stream()
                  .map(type ->
                      clients
                          .insist(() -> read(space, type))
                          .thenAccept(it -> lines.put(type.name(), it)))
                  .toArray(CompletableFuture<?>[]::new));
        })
        .thenApply(_ -> new Contents(lines));
  }

  private static CompletableFuture<List<String>> read(AsyncSpace space, TupleType type) {
    return space
        .readAll(Match.of(type.name()))
        .thenApply(all -> sorted(all, it -> HexFormat.of().formatHex(type.codec().encode(it))));
  }

  private static <T> List<String> sorted(List<T> items, Function<T, String> line) {
    return items.stream().map(line).sorted().toList();
  }
}
