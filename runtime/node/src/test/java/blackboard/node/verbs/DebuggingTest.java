package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.budget.ProgramLoader;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.LocalVariable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the author of a rule can learn of a task that failed. */
class DebuggingTest {
  @AutoClose static final Embedded embedded = Embedded.start();

  record Fare(long id, long tariff) {}

  record Tariff(long id, String cents) {}

  record Coupon(long fare, long cents) {}

  record Bill(long id, long cents) {}

  record Paid(long id) {}

  record Share(long id, long parts) {}

  record Dive(long id) {}

  static class Faulty implements Program {
    long parse(Tariff tariff) {
      try {
        return Long.parseLong(tariff.cents());
      } catch (NumberFormatException e) {
        throw new IllegalStateException("a bad\ntariff", e);
      }
    }

    static long dive(long depth) {
      return depth < 0 ? 0 : dive(depth + 1) + 1;
    }

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var fares = rules.bag(Fare.class, ids, Fare::id);
      var bills = rules.bag(Bill.class, ids, Bill::id);
      var paid = rules.bag(Paid.class, ids, Paid::id);
      rules
          .rule("bill", fares)
          .after(Duration.ofHours(1))
          .with(rules.table(Tariff.class, ids, Tariff::id).existing(Fare::tariff))
          .with(rules.bag(Coupon.class, ids, Coupon::fare).takeAny(fare -> List.of(0L, fare.id())))
          .fire((fare, tariff, coupon, out) -> {
            long cents = parse(tariff.get());
            out.emit(bills, new Bill(fare.id(), cents - coupon.cents()));
          });
      rules.rule("pay", bills).fire((bill, out) -> out.emit(paid, new Paid(bill.id())));
      rules.bag(Share.class, ids, Share::id).merge((a, b) -> new Share(a.id, a.parts / b.parts));
      rules.rule("dive", rules.bag(Dive.class, ids, Dive::id)).fire((it, _) -> dive(it.id()));
    }
  }

  static class Mended extends Faulty {
    @Override
    long parse(Tariff tariff) {
      return Long.parseLong(tariff.cents().strip());
    }
  }

  private static Parked.Task failAFare(Embedded node, Space space) {
    space.write(new Tariff(3, " 90"), new Tariff(4, "1"), new Coupon(7, 10), new Fare(7, 3));
    node.advance(Duration.ofHours(1));
    return parkedIn(space);
  }

  private static Parked.Task parkedIn(Space space) {
    assertThat(space.await(Duration.ofMinutes(1)).parked()).isEqualTo(1);
    return space.parked(1).tasks().getFirst();
  }

  @Test
  void aParkedTaskShowsItsStackAndCauseAlsoAfterARestore(@TempDir Path folder) throws IOException {
    Space space = embedded.deploy(new Faulty());
    Parked.Task task = failAFare(embedded, space);
    assertThat(task.error())
        .matches("IllegalStateException: a bad\ntariff at DebuggingTest.java:\\d+");
    assertThat(task.stack())
        .satisfiesExactly(
            line -> assertThat(line).contains("Faulty.parse(DebuggingTest.java:"),
            line -> assertThat(line).contains("Faulty.lambda$define$"),
            line ->
                assertThat(line).startsWith("caused by NumberFormatException: ").contains(" 90"),
            line -> assertThat(line).startsWith("at java.lang."),
            line -> assertThat(line).contains("Faulty.parse("),
            line -> assertThat(line).contains("Faulty.lambda$define$"));

    Path file = folder.resolve("backup");
    Backup.save(embedded.client(), space.spec().name(), file);
    Restore.from(file, embedded.client(), Optional.of("restored"), OptionalInt.of(2));
    assertThat(parkedIn(embedded.client().space("restored")).stack()).isEqualTo(task.stack());
  }

  @Test
  void aDeepStackIsCutShort() {
    Space space = embedded.deploy(new Faulty());
    space.write(new Dive(1));
    assertThat(parkedIn(space).stack()).hasSize(13).last().asString().matches("... \\d+ more");
  }

  @Test
  void aReplayRunsOnlyThatTaskWithItsInputs() {
    Space deployed = embedded.deploy(new Faulty());
    failAFare(embedded, deployed);
    Space live = embedded.client().space(deployed.spec().name());
    Parked.Task task = parkedIn(live);
    assertThat(parkedIn(embedded.replay(live, task, new Faulty())).stack()).isEqualTo(task.stack());

    Space mended = embedded.replay(live, task, new Mended());
    assertThat(mended.readAll(Match.of(Bill.class))).containsExactly(new Bill(7, 80));
    assertThat(mended.readAll(Match.of(Tariff.class))).containsExactly(new Tariff(3, " 90"));
    assertThat(parkedIn(live)).isEqualTo(task);
    assertThat(live.count(Match.of(Coupon.class))).isEqualTo(1);
    assertThatThrownBy(() -> embedded.replay(live, task, new Hashing()))
        .hasMessageContaining("has no \"bill\"");
  }

  @Test
  void aFailedMergeIsReplayedWithItsWaitingTuple() {
    Space live = embedded.deploy(new Faulty());
    live.write(new Share(1, 12), new Share(1, 0));
    Parked.Task again = parkedIn(embedded.replay(live, parkedIn(live), new Faulty()));
    assertThat(again.trigger()).isEqualTo(new Share(1, 0));
    assertThat(again.error()).contains("by zero");
  }

  record Order(long id, List<Integer> numbers) {}

  /** A node's copy of it keeps such keys in their order of arrival, and plain Java does not. */
  record Hashing() implements Program {
    static final class Numbered {
      final int number;

      Numbered(int number) {
        this.number = number;
      }
    }

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var orders = rules.bag(Order.class, ids, Order::id);
      rules
          .rule("hash", rules.bag(Dive.class, ids, Dive::id))
          .fire((_, out) -> {
            var numbers = new HashMap<Numbered, Integer>();
            for (int i = 0; i < 50; i++) {
              var key = new Numbered(i);
              numbers.put(key, key.number);
            }
            out.emit(orders, new Order(0, new ArrayList<>(numbers.values())));
          });
    }
  }

  private static List<Integer> hashOrderOn(Embedded node) {
    Space space = node.deploy(new Hashing());
    space.write(new Dive(0));
    return space.read(Match.of(Order.class), Duration.ofMinutes(1)).orElseThrow().numbers();
  }

  @Test
  void aNodeCanRunTheClassesThatACoverageToolWatches() {
    List<Integer> rewritten = hashOrderOn(embedded);
    assertThat(rewritten).isSorted();
    try (Embedded own = Embedded.startWithOwnClasses()) {
      assertThat(hashOrderOn(own)).isNotEqualTo(rewritten).hasSameElementsAs(rewritten);
    }
  }

  @Test
  void aBreakpointOnARulesFirstLineSeesItsParameters() {
    Class<?> loaded = Programs.load(ProgramJar.of(Faulty.class), null).program().getClass();
    byte[] file =
        ((ProgramLoader) loaded.getClassLoader())
            .classFile(loaded.getName().replace('.', '/'))
            .orElseThrow();
    List<List<String>> atFirstInstructions =
        ClassFile.of().parse(file).methods().stream()
            .flatMap(method -> method.code().stream())
            .map(DebuggingTest::variablesAtStart)
            .toList();
    assertThat(atFirstInstructions)
        .anySatisfy(names -> assertThat(names).contains("fare", "tariff", "coupon", "out"));
  }

  private static List<String> variablesAtStart(CodeModel code) {
    return code.elementStream()
        .<String>mapMulti((element, names) -> {
          if (element instanceof LocalVariable variable
              && ((CodeAttribute) code).labelToBci(variable.startScope()) == 0) {
            names.accept(variable.name().stringValue());
          }
        })
        .toList();
  }
}
