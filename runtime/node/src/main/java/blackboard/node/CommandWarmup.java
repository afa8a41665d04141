package blackboard.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the short commands once against a node of its own, so that the launcher can have the JVM
 * archive the classes that they load.
 */
public final class CommandWarmup {
  private static final String PROGRAM =
      """
      import blackboard.api.*;

      public class Sample implements Program {
        record Item(long id, String name) {}
        record Order(long id, long item) {}

        public void define(Rules rules) {
          var ids = rules.hashed(Long.class);
          var items = rules.table(Item.class, ids, Item::id);
          rules.rule("fill", rules.bag(Order.class, ids, Order::id))
              .with(items.existing(Order::item))
              .fire((order, item, out) -> item.set(new Item(order.item(), "order " + order.id())));
        }
      }
      """;

  private static final List<String> COMMANDS =
      List.of(
          "write Item {\"id\":1,\"name\":\"tea\"} --once a",
          "write Order [{\"id\":1,\"item\":2},{\"id\":2,\"item\":2}]",
          "await",
          "read Item name=tea",
          "read Item id=1 --wait 60",
          "count Order",
          "explain Order",
          "take Order --lease 60 --once b",
          "take Order --wait 60",
          "remove Item id=1",
          "parked",
          "pause fill");

  private CommandWarmup() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("blackboard-rehearsal");
    Path source = Files.writeString(folder.resolve("Sample.java"), PROGRAM);
    try (Embedded node = Embedded.start()) {
      run(node, Stream.of("deploy", "--partitions=2", source.toString()));
      COMMANDS.forEach(command -> run(node, Stream.of(command.split(" "))));
    } finally {
      Files.delete(source);
      Files.delete(folder);
    }
  }

  private static void run(Embedded node, Stream<String> words) {
    String[] args =
        Stream.concat(words, Stream.of("--cluster=" + node.address(), "--space=sample"))
            .toArray(String[]::new);
    if (Main.commandLine(args).execute(args) != 0) {
      throw new IllegalStateException("this failed: " + String.join(" ", args));
    }
  }
}
