import blackboard.client.*;
import java.nio.file.*;
import java.util.*;

/**
 * A deploy relaxes a check that the constructor reaches through a sealed interface. An older worker
 * then takes under a key.
 */
public class CheckInCase extends Lab {
  sealed interface Payment {
    boolean isValid();
  }

  record Card(String number) implements Payment {
    public boolean isValid() {
      return number.length() == 16;
    }
  }

  record Cash(long cents) implements Payment {
    public boolean isValid() {
      return cents > 0;
    }
  }

  record Order(long id, Payment payment) {
    Order {
      if (!payment.isValid()) throw new IllegalArgumentException("bad payment");
    }
  }

  static final String SOURCE =
      """
      import blackboard.api.*;
      public class App implements Program {
        sealed interface Payment { boolean isValid(); }
        record Card(String number) implements Payment { public boolean isValid() { return number.length() %s; } }
        record Cash(long cents) implements Payment { public boolean isValid() { return cents > 0; } }
        record Order(long id, Payment payment) {
          Order { if (!payment.isValid()) throw new IllegalArgumentException("%s"); }
        }
        public void define(Rules r) { r.bag(Order.class, r.hashed(Long.class), Order::id); }
      }\
      """;

  static void deploy(String check, String message) throws Exception {
    Files.writeString(Path.of("App.java"), SOURCE.formatted(check, message));
    say(cli("deploy", "--space", "s", "--partitions", "1", "App.java").strip());
  }

  public static void main(String[] args) {
    judge(
        150,
        () -> {
          Blackboard cluster = cluster(1);
          deploy("== 16", "bad payment");
          // The control also changes the constructor's own text, which the client does notice.
          deploy(">= 15", CONTROL ? "invalid payment" : "bad payment");
          say(
              cli(
                      "write",
                      "--space",
                      "s",
                      "Order",
                      """
                      [{"id":1,"payment":{"@type":"Card","number":"123456789012345"}},
                       {"id":1,"payment":{"@type":"Card","number":"1234567890123456"}}]\
                      """)
                  .strip());
          Space space = cluster.space("s");
          Optional<Order> got = Optional.empty();
          try {
            got = space.once("take-1").take(Match.of(Order.class));
            say("the take gave " + got);
          } catch (BlackboardException e) {
            say(
                "the take ended as "
                    + e.getClass().getSimpleName()
                    + " "
                    + e.reason()
                    + ": "
                    + e.getMessage());
          }
          Thread.sleep(4000);
          String stored = cli("read", "--space", "s", "Order").strip();
          say("stored: " + stored + "\nin doubt: " + cli("in-doubt", "--space", "s").strip());
          return !stored.contains("\"123456789012345\"") || got.isEmpty();
        });
  }
}
