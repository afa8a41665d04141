package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Partial;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.data.TupleJson;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A record inside a tuple gains a field, while older programs and clients go on working. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class NestedFieldsTest {
  @AutoClose static final Embedded embedded = Embedded.start();

  record Drive(long van, long renumber) {}

  record Old() implements Program {
    record Order(long id) {}

    record Van(long id, Order order, long trips) {}

    record Load(long id, List<Order> orders) {}

    record Leg(long stop, Order order) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules
          .bag(Load.class, ids, Load::id)
          .merge((a, b) -> new Load(a.id, Lists.both(a.orders, b.orders)));
      var legs = rules.bag(Leg.class, ids, Leg::stop);
      rules
          .rule("pass on", legs)
          .when(leg -> leg.stop < 9)
          .fire((leg, out) -> out.emit(legs, new Leg(9, new Order(leg.order.id + leg.stop))));
      rules
          .rule("drive", rules.bag(Drive.class, ids, Drive::van))
          .with(rules.table(Van.class, ids, Van::id).existing(Drive::van))
          .fire((drive, slot, _) -> {
            Van van = slot.get();
            slot.set(new Van(van.id, new Order(van.order.id + drive.renumber), van.trips + 1));
          });
    }
  }

  record Order(long id, long tip) {}

  record Van(long id, Order order, long trips, String driver) {}

  record Load(long id, List<Order> orders) {}

  record Leg(long stop, Order order) {}

  record Tipping() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules
          .bag(Load.class, ids, Load::id)
          .merge((a, b) -> new Load(a.id, Lists.both(a.orders, b.orders)));
      rules.bag(Leg.class, ids, Leg::stop);
      rules
          .rule("drive", rules.bag(Drive.class, ids, Drive::van))
          .with(rules.table(Van.class, ids, Van::id).existing(Drive::van))
          .fire((drive, slot, _) -> {
            Van van = slot.get();
            var order = new Order(van.order.id + drive.renumber, van.order.tip);
            slot.set(new Van(van.id, order, van.trips + 1, van.driver));
          });
    }
  }

  record Noting() implements Program {
    record Van(long id, Order order, long trips, String driver, String note) {}

    record Leg(long stop, Order order, String note) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Van.class, ids, Van::id);
      rules.bag(Leg.class, ids, Leg::stop);
    }
  }

  interface Lists {
    static <T> List<T> both(List<T> first, List<T> second) {
      return Stream.concat(first.stream(), second.stream()).toList();
    }
  }

  private static final Van TIPPED = new Van(1, new Order(10, 5), 0, "Ann");

  private final Space oldClient = embedded.deploy(new Old());
  private final String name = oldClient.spec().name();

  private Space deploy(Program program) {
    embedded.deploy(name, program, Deployment.DEFAULT.keepingFields());
    return embedded.client().space(name);
  }

  private static long parkedAtEnd(Space space) {
    return space.await(Duration.ofMinutes(1)).parked();
  }

  private static void assertWouldLose(Runnable write) {
    assertThatThrownBy(write::run)
        .isInstanceOf(BlackboardException.Refused.class)
        .hasMessageContaining("would lose");
  }

  private static List<Van> vans(Space space) {
    return space.readAll(Match.of(Van.class));
  }

  @Test
  void olderTuplesHaveTheDefaultAlsoInTemplatesAndAfterARestore(@TempDir Path folder)
      throws IOException {
    oldClient.write(new Old.Van(2, new Old.Order(10), 3));
    deploy(new Tipping()).write(TIPPED);
    Backup.save(embedded.client(), name, folder.resolve("backup"));
    Restore.from(
        folder.resolve("backup"), embedded.client(), Optional.of("copy"), OptionalInt.of(3));
    Space copy = embedded.client().space("copy");

    var older = new Van(2, new Order(10, 0), 3, "");
    for (Van van : List.of(older, TIPPED)) {
      assertThat(copy.readAll(Match.of(Van.class).where(Van::order, van.order)))
          .containsExactly(van);
      assertThat(copy.readAll(Match.of(Van.class).where(Van::driver, van.driver)))
          .containsExactly(van);
    }
    assertThat(oldClient.readAll(Match.of(Old.Van.class).where(Old.Van::order, new Old.Order(10))))
        .containsExactly(new Old.Van(2, new Old.Order(10), 3));
  }

  @Test
  void anOlderRecordMatchesWithoutItsProgram() {
    Space newClient = embedded.deploy(name, new Tipping(), Deployment.DEFAULT);
    var untipped = new Van(2, new Order(10, 0), 3, "");
    newClient.write(TIPPED, untipped);
    var older = Match.of(Old.Van.class).where(Old.Van::order, new Old.Order(10));
    assertThat(embedded.client().space(name).readAll(older))
        .containsExactly(new Old.Van(2, new Old.Order(10), 3));
  }

  @Test
  void aTemplateComparesTheAddedFieldsAfterARollback() {
    Space newClient = embedded.deploy(name, new Tipping(), Deployment.DEFAULT);
    var untipped = new Van(2, new Order(10, 0), 3, "Bob");
    newClient.write(TIPPED, untipped);
    deploy(new Old());
    assertThat(newClient.readAll(Match.of(Van.class).where(Van::order, untipped.order)))
        .containsExactly(untipped);
  }

  @Test
  void anOlderClientKeepsTheFieldOrIsRefused() {
    Space space = deploy(new Tipping());
    space.write(TIPPED);
    assertThat(oldClient.read(Match.of(Old.Van.class)))
        .contains(new Old.Van(1, new Old.Order(10), 0));
    oldClient.write(new Old.Van(1, new Old.Order(10), 7));
    assertThat(vans(space)).containsExactly(new Van(1, new Order(10, 5), 7, "Ann"));
    var changed = new Old.Van(1, new Old.Order(11), 7);
    assertWouldLose(() -> oldClient.write(changed));
    assertWouldLose(() -> oldClient.once("change").write(changed));
    assertThat(vans(space)).containsExactly(new Van(1, new Order(10, 5), 7, "Ann"));
    space.write(new Van(1, new Order(10, 0), 7, "Ann"));
    assertWouldLose(() -> space.write(TIPPED, changed));
    oldClient.once("change").write(changed);
    assertThat(vans(space)).containsExactly(new Van(1, new Order(11, 0), 7, "Ann"));
    space.write(new Partial(new Van(1, new Order(11, 2), 8, ""), 3));
    assertThat(vans(space)).containsExactly(new Van(1, new Order(11, 2), 8, "Ann"));
  }

  @Test
  void jsonMayLeaveTheFieldOut() {
    Space space = deploy(new Tipping());
    var reader = TupleJson.readerOfOne(space.async().schema(), "Van");
    String json = "{\"id\": 1, \"order\": {%s}, \"trips\": 4}";
    space.write(TIPPED, reader.apply(json.formatted("\"id\": 10").getBytes(UTF_8)));
    assertThat(vans(space)).containsExactly(new Van(1, new Order(10, 5), 4, "Ann"));
    assertWouldLose(() -> space.write(reader.apply(json.formatted("\"id\": 11").getBytes(UTF_8))));
    space.write(reader.apply(json.formatted("\"id\": 10, \"tip\": 0").getBytes(UTF_8)));
    assertThat(vans(space)).containsExactly(new Van(1, new Order(10, 0), 4, "Ann"));
    assertThatThrownBy(() -> reader.apply(json.formatted("\"tip\": 1").getBytes(UTF_8)))
        .hasMessageContaining("missing");
  }

  @Test
  void jsonErasesNoAddedFieldThatItLeavesOut() {
    Space space = deploy(new Tipping());
    String json = "{\"id\": 1, \"order\": {\"id\": 10}, \"trips\": 4, \"driver\": \"Bob\"}";
    assertThatThrownBy(() -> read(space, "Van", json))
        .hasMessageContainingAll("tip", "give it too");
    String orders = "{\"id\": 1, \"orders\": [{\"id\": 1, \"tip\": 5}, {\"id\": 2}]}";
    assertThatThrownBy(() -> read(space, "Load", orders)).hasMessageContaining("tip");

    Space noting = deploy(new Noting());
    String noted = json.replace("10", "10, \"tip\": 5").replace("driver", "note");
    noting.write(TIPPED);
    noting.write(read(noting, "Van", noted));
    assertThat(noting.readAll(Match.of(Noting.Van.class)))
        .containsExactly(new Noting.Van(1, new Order(10, 5), 4, "Ann", "Bob"));
    assertThat(read(noting, "Leg", "{\"stop\": 1, \"order\": {\"id\": 2}, \"note\": \"new\"}"))
        .as("a plain bag's tuple replaces nothing")
        .hasToString(new Noting.Leg(1, new Order(2, 0), "new").toString());
  }

  private static Record read(Space space, String type, String json) {
    return TupleJson.readerOfOne(space.async().schema(), type).apply(json.getBytes(UTF_8));
  }

  @Test
  void anOlderTakerPassesOverTuplesWithTheField() {
    Space space = deploy(new Tipping());
    space.write(new Leg(9, new Order(1, 5)), new Leg(9, new Order(2, 0)));
    var legs = Match.of(Old.Leg.class).at(9L);
    assertThat(oldClient.take(legs)).contains(new Old.Leg(9, new Old.Order(2)));
    assertThatThrownBy(() -> oldClient.take(legs)).hasMessageContaining("new fields inside order");
    assertThat(space.take(Match.of(Leg.class))).contains(new Leg(9, new Order(1, 5)));
  }

  @Test
  void aWriteUnderAKeyIsKnownAcrossTheDeploy() {
    oldClient.once("load").write(new Old.Load(1, List.of(new Old.Order(1))));
    Space space = deploy(new Tipping());
    var same = new Load(1, List.of(new Order(1, 0)));
    space.once("load").write(same);
    assertThat(space.readAll(Match.of(Load.class))).containsExactly(same);
  }

  @Test
  void aRolledBackProgramKeepsTheFieldOrIsParked() {
    Space space = deploy(new Tipping());
    var order = new Order(1, 5);
    space.write(TIPPED, new Load(1, List.of(order)), new Leg(0, order), new Leg(1, order));
    deploy(new Old());
    space.write(new Drive(1, 0), new Drive(1, 1), new Old.Load(1, List.of(new Old.Order(2))));
    assertThat(parkedAtEnd(space)).isEqualTo(3);
    assertThat(space.parked(3).tasks())
        .allMatch(it -> it.error().contains("changes a nested record"));

    deploy(new Tipping()).retryAll();
    assertThat(parkedAtEnd(space)).isZero();
    assertThat(vans(space)).containsExactly(new Van(1, new Order(11, 5), 2, "Ann"));
    assertThat(space.readAll(Match.of(Load.class)))
        .containsExactly(new Load(1, List.of(order, new Order(2, 0))));
    assertThat(space.readAll(Match.of(Leg.class)))
        .containsExactlyInAnyOrder(new Leg(9, order), new Leg(1, order));
  }
}
