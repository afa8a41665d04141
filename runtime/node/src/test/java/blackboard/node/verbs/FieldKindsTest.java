package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.data.TupleJson;
import blackboard.program.Layout;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.wire.control.ControlRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No program or client takes a stored sealed interface for an enum, or the other way round. */
class FieldKindsTest {
  private static final String SEALED =
      "sealed interface Pay permits Card, Cash {} record Card(long n) implements Pay {}"
          + " record Cash(long n) implements Pay {} record Gift(long n) {}";
  private static final String GROWN =
      SEALED
          .replace("Card, Cash", "Card, Cash, Gift")
          .replace("Gift(long n)", "Gift(long n) implements Pay");
  private static final String ENUM =
      "enum Pay { Card, Cash } record Card(long n) {} record Cash(long n) {} record Gift(long n) {}";
  private static final String ORDERS = "r.table(Order.class, ids, Order::id);";

  @AutoClose static final Embedded node = Embedded.start();

  @TempDir Path folder;
  private String name;

  @BeforeEach
  void nameTheSpace() {
    name = "s" + node.client().spaces().size();
  }

  private byte[] jar(String types, String declarations) throws IOException {
    String source =
        """
        import blackboard.api.*;
        public class Shop implements Program {
          %s
          record Wallet(Card card, Cash cash, Gift gift, Pay preferred) {}
          record Order(long id, Wallet wallet, long cents) {}
          record Other(long id) {}
          public void define(Rules r) {
            var ids = r.hashed(Long.class); r.table(Other.class, ids, Other::id); %s
          }
        }
        """
            .formatted(types, declarations);
    return ProgramJar.read(Files.writeString(folder.resolve("Shop.java"), source));
  }

  private void deploy(String types, String declarations) throws IOException {
    node.client().deploy(name, jar(types, declarations), Deployment.withPartitions(1));
  }

  private void assertRefused(String types) {
    assertThatThrownBy(() -> deploy(types, ORDERS)).hasMessageContaining("Order cannot change");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSealedInterfaceStaysAsItIs(boolean leftOutBetween) throws IOException {
    deploy(SEALED, ORDERS);
    if (leftOutBetween) deploy(SEALED, "");
    assertRefused(ENUM);
    assertRefused(GROWN);
    deploy(SEALED, ORDERS + " r.query(Other.class, (q, s) -> 1);");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEnumStaysOneAlsoInALayoutWithoutNumbers(boolean unnumbered) throws IOException {
    byte[] jar = jar(ENUM, ORDERS);
    Layout layout = Programs.load(jar, null).layout();
    byte[] stored = (unnumbered ? withoutNumbers(layout) : layout).encode();
    var client = node.client().client();
    client
        .change(token ->
            new ControlRequest.CreateSpace(token, name, 1, false, 0, jar, stored, List.of(), 3))
        .join();
    assertThat(node.client().space(name, new WithEnum()).count(Match.of(Order.class))).isZero();
    assertRefused(SEALED);
    deploy(ENUM, "");
    assertRefused(SEALED);
    node.client().rollback(name, OptionalInt.empty());
    deploy(ENUM.replace("Cash }", "Cash, Gift }"), ORDERS);
  }

  private static Layout withoutNumbers(Layout layout) {
    Layout.Type order = layout.types().getLast();
    var plain =
        new Layout.Type(
            order.id(),
            order.name(),
            order.kind(),
            order.keys(),
            order.keyField(),
            order.keyProbes(),
            order.rowProbes(),
            order.fixedWidth(),
            order.required(),
            order.fields().stream()
                .map(it -> new Layout.Field(it.name(), it.type().replace("#0", "")))
                .toList());
    return new Layout(false, List.of(layout.types().getFirst(), plain), List.of());
  }

  enum Pay {
    Card,
    Cash
  }

  record Card(long n) {}

  record Cash(long n) {}

  record Gift(long n) {}

  record Wallet(Card card, Cash cash, Gift gift, Pay preferred) {}

  record Order(long id, Wallet wallet, long cents) {}

  static final class WithEnum implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Order.class, rules.hashed(Long.class), Order::id);
    }
  }

  @Test
  void aClientWithAnEnumInItsPlaceIsRefused() throws IOException {
    deploy(SEALED, ORDERS);
    Space space = node.client().space(name);
    String order =
        """
        {"id": 1, "cents": 900, "wallet": {"card": {"n": 1}, "cash": {"n": 2}, "gift": {"n": 3},
         "preferred": {"@type": "Cash", "n": 5}}}
        """;
    space.write(new TupleJson(space.async()).tuples("Order", order.getBytes(UTF_8)));
    assertThatThrownBy(() -> space.readAll(Match.of(Order.class)))
        .hasMessageContaining("has the fields");
    assertThatThrownBy(() -> node.client().space(name, new WithEnum()))
        .hasMessageContaining("Order cannot change");
  }

  @Test
  void aFieldCannotHoldBothTheJdksStringAndTheProgramsOwn() {
    String shadowing =
        ENUM.replace("Gift(long n)", "Gift(String own, java.lang.String text)")
            + " record String(long n) {}";
    assertThatThrownBy(() -> deploy(shadowing, ORDERS)).hasMessageContaining("rename");
  }
}
