package blackboard.sim;

import static blackboard.check.Promise.FRESH;
import static blackboard.check.Promise.SERIAL;

import blackboard.api.Keys;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.client.Match;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Clients that can tell whether each snapshot is a prefix of one history. Some move an item from
 * partition to partition, each step through any client. Others race a task for a merged tuple, or
 * read one just after the row that the same task wrote.
 */
final class Prefixes implements Workload {
  static final int KEYS = 60;

  private static final int ITEMS = 6;
  private static final int RACES_AT_ONCE = 4;

  /** Calls that are meant to overlap start within this time. */
  private static final int SPREAD_MILLIS = 30;

  record Place(long key, long item, long step) {}

  record Race(long from, long key, long race) {}

  record Winner(long key, long race, boolean isTask) {}

  record Visit(long user, long page) {}

  record Seen(long user, long visits) {}

  record Hits(long page, long count) {}

  /** The kinds of space, which each cut their versions in their own way. */
  enum Kind {
    FREE_RUNNING,
    MERGING,
    IN_RUNS,
    FIRST_TIER,
    LAST_TIER
  }

  record Racing(Kind kind) implements Program {
    @Override
    public void define(Rules rules) {
      Keys<Long> keys =
          switch (kind) {
            case FREE_RUNNING, MERGING -> rules.ranged(KEYS);
            case IN_RUNS -> {
              rules.inRuns();
              yield rules.ranged(KEYS);
            }
            case FIRST_TIER -> rules.inTiers(3, 1).in(0, rules.ranged(KEYS));
            case LAST_TIER -> rules.inTiers(1, 3).in(1, rules.ranged(KEYS));
          };
      rules.table(Place.class, keys, Place::key, Place::item);
      var races = rules.bag(Race.class, keys, Race::from);
      if (kind == Kind.FREE_RUNNING) {
        // The operator needs a rule to pause.
        rules.rule("nothing", races).fire((_, _) -> {});
        return;
      }
      var winners = rules.bag(Winner.class, keys, Winner::key).merge(Winner::race, (a, _) -> a);
      rules
          .rule("race", races)
          .fire((race, out) -> out.emit(winners, new Winner(race.key, race.race, true)));
      var hits =
          rules
              .bag(Hits.class, keys, Hits::page)
              .merge((a, b) -> new Hits(a.page, a.count + b.count));
      rules
          .rule("visit", rules.bag(Visit.class, keys, Visit::user))
          .with(rules.table(Seen.class, keys, Seen::user).slot())
          .fire((visit, seen, out) -> {
            seen.set(new Seen(visit.user, seen.orElse(new Seen(0, 0)).visits + 1));
            out.emit(hits, new Hits(visit.page, 1));
          });
    }
  }

  private final Kind kind;
  private final List<Place> places = new ArrayList<>();
  private final Map<Long, Winner> shown = new HashMap<>();
  private long races;

  Prefixes(Kind kind) {
    this.kind = kind;
  }

  @Override
  public List<Program> revisions() {
    return List.of(new Racing(kind));
  }

  @Override
  public CompletableFuture<?> prepare(Session session) {
    session.changeOnlyUnderKeys();
    LongStream.range(0, ITEMS).forEach(item -> places.add(new Place(item, item, 0)));
    return session.save(List.copyOf(places));
  }

  @Override
  public List<Actor> actors() {
    List<Actor> actors = new ArrayList<>();
    for (int i = 0; i < ITEMS; i++) {
      int item = i;
      actors.add(session -> move(session, item));
    }
    actors.add(Prefixes::findItems);
    actors.add(Prefixes::findItems);
    if (kind != Kind.FREE_RUNNING) {
      actors.addAll(List.of(this::race, Prefixes::visit));
    }
    return actors;
  }

  private CompletableFuture<?> move(Session session, int item) {
    Place from = places.get(item);
    long key = (from.key + session.random.nextLong(1, KEYS)) % KEYS;
    places.set(item, new Place(key, item, from.step + 1));
    return session.save(List.of(places.get(item))).thenCompose(_ -> session.removeRowOf(from));
  }

  private static CompletableFuture<?> findItems(Session session) {
    return session
        .readAll(Place.class)
        .thenAccept(
            seen -> session.verdict.check(FRESH, isWhole(seen), () -> "no state ever had " + seen));
  }

  /** Whether each item is in one place, or in two that follow each other. */
  private static boolean isWhole(List<Place> seen) {
    return LongStream.range(0, ITEMS)
        .mapToObj(item ->
            seen.stream().filter(it -> it.item == item).mapToLong(Place::step).summaryStatistics())
        .allMatch(steps ->
            Set.of(1L, 2L).contains(steps.getCount())
                && steps.getMax() - steps.getMin() == steps.getCount() - 1);
  }

  private CompletableFuture<?> race(Session session) {
    var calls = new ArrayList<CompletableFuture<?>>();
    calls.add(soon(session, this::checkWinners));
    for (int i = 0; i < RACES_AT_ONCE; i++) {
      var race = new Race(session.random.nextLong(KEYS), session.random.nextLong(KEYS), races++);
      calls.add(soon(session, _ -> session.save(List.of(race))));
      calls.add(soon(session, _ -> session.save(List.of(new Winner(race.key, race.race, false)))));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Boolean> soon(Session session, Actor actor) {
    return session
        .sleep(session.random.nextLong(SPREAD_MILLIS))
        .thenCompose(_ -> actor.act(session).thenApply(_ -> true))
        .exceptionallyCompose(failure ->
            Session.isPassing(failure)
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.failedFuture(failure));
  }

  /** The first to arrive wins, so a winner that was once shown never changes. */
  private CompletableFuture<?> checkWinners(Session session) {
    return session
        .readAll(Winner.class)
        .thenAccept(seen -> {
          for (Winner now : seen) {
            Winner before = shown.computeIfAbsent(now.race, _ -> now);
            session.verdict.check(SERIAL, before.equals(now), () -> before + " became " + now);
          }
        });
  }

  private static CompletableFuture<?> visit(Session session) {
    long user = 0;
    long page = KEYS - 1;
    return session
        .save(List.of(new Visit(user, page)))
        .thenCompose(_ -> session.any().read(Match.of(Seen.class).at(user)))
        .thenCompose(seen ->
            session
                .any()
                .read(Match.of(Hits.class).at(page))
                .thenAccept(hits ->
                    session.verdict.check(
                        FRESH,
                        hits.map(Hits::count).orElse(0L) >= seen.map(Seen::visits).orElse(0L),
                        () -> "a read of " + seen + " was followed by one of " + hits)));
  }
}
