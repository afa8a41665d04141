package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Checkers;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.client.Match;
import blackboard.sim.MarketProgram.Budget;
import blackboard.sim.MarketProgram.Item;
import blackboard.sim.MarketProgram.Order;
import blackboard.sim.MarketProgram.Voucher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Crowds of orders wait at a few keys. After each write its one client awaits the end, and nothing
 * may be enabled then. A check at the finish alone would miss a task that was left asleep, since
 * the next change or failover wakes it.
 */
final class Market implements Workload {
  private static final int SORTS = 4;
  private static final int PRICES = 8;

  private final MarketProgram program;
  private final int shops;
  private final List<Integer> rules;
  private long nextId;

  Market(Dice dice) {
    program = new MarketProgram(dice.chance(0.25));
    shops = dice.pick(List.of(1, 1, 2, 3));
    rules =
        Stream.generate(() -> dice.nextInt(MarketProgram.RULES)).limit(dice.nextInt(1, 3)).toList();
  }

  @Override
  public List<Program> revisions() {
    return List.of(program);
  }

  @Override
  public List<Actor> actors() {
    return List.of(session ->
        session
            .save(someTuples(session.random))
            .thenCompose(_ -> session.insist(space -> space.await(Duration.ofSeconds(2))))
            .thenCompose(progress -> progress.finished() ? check(session) : completedFuture(true)));
  }

  /** Orders come faster than what they wait for. */
  private List<Record> someTuples(RandomGenerator random) {
    List<Record> tuples = new ArrayList<>();
    for (int i = random.nextInt(10); i >= 0; i--) {
      long shop = random.nextInt(shops);
      long id = nextId++;
      long sort = random.nextInt(SORTS);
      long price = random.nextInt(PRICES);
      int rule = rules.get(random.nextInt(rules.size()));
      tuples.add(
          switch (random.nextInt(10)) {
            case 0, 1 -> new Item(shop, id, sort, price);
            case 2 -> new Voucher(shop, id, price);
            case 3 -> new Budget(shop, price);
            default -> new Order(shop, id, rule, sort, price, random.nextInt(shops));
          });
    }
    return tuples;
  }

  private static CompletableFuture<Boolean> check(Session session) {
    List<Record> tuples = new ArrayList<>();
    return CompletableFuture.allOf(
            Stream.of(Order.class, Item.class, Voucher.class, Budget.class)
                .map(type ->
                    session.insist(it -> it.readAll(Match.of(type))).thenAccept(tuples::addAll))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          Checkers.checkNothingIsEnabled(session.any().schema(), tuples, session.verdict);
          return true;
        });
  }
}
