package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that is nearly full judges an entry by what its rows will take. */
class EntryWeightsTest {
  record Order(long id, byte[] text) {}

  record Stock(long id) {}

  /** Its triggers stay, since their input never comes. */
  private static final Program WAITING =
      rules -> {
        var ids = rules.hashed(Long.class);
        var orders = rules.bag(Order.class, ids, Order::id);
        var stock = rules.bag(Stock.class, ids, Stock::id);
        rules.rule("fill", orders).with(stock.take(Order::id)).fire((_, _, _) -> {});
      };

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 300, 5000})
  void anEntryWeighsAtLeastWhatItAddsAndLittleMore(int mostTextBytes) {
    var random = new Random(mostTextBytes);
    var node = new Alone(WAITING);
    var leader = new Partition(new Group(1, 0), Alone.SPEC, node);
    var followersNode = new Alone(WAITING);
    var follower = new Partition(new Group(1, 0), Alone.SPEC, followersNode);
    leader.lead(node);
    var _ = follower.step();
    long weighedBytes = 0;
    for (int call = 1; call <= 20; call++) {
      var tuples = new ArrayList<Tuple>();
      for (int i = random.nextInt(200); i >= 0; i--) {
        var order = new Order(random.nextInt(1000), new byte[random.nextInt(mostTextBytes)]);
        tuples.add(new Tuple(0, node.schema.types().getFirst().codec().encode(order)));
      }
      var write = new Request.Write(new RequestId(new Key(1, 1), call, call, 0), tuples);
      leader.call(node.answers::add, Codec.of(Request.class).encode(write));
      while (leader.step() == 0 || !node.entries.isEmpty()) {
        while (!node.entries.isEmpty()) {
          byte[] entry = node.entries.removeFirst();
          leader.committed();
          weighedBytes += follower.weigh(entry);
          follower.apply(entry);
        }
      }
    }
    follower.settle();
    long heldBytes = followersNode.quota.heldBytes();
    assertThat(heldBytes).isGreaterThan(500_000);
    assertThat(weighedBytes).isBetween(heldBytes, heldBytes / 4 * 5);
  }
}
