package blackboard.core.engine;

import static blackboard.program.Mixing.Answer.KEEP_FIELDS;
import static blackboard.program.Mixing.Answer.NONE;
import static blackboard.program.Mixing.Answer.PARK;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rows;
import blackboard.core.engine.tuples.Audience;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Store;
import blackboard.program.Mixing.Answer;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Items gain a stamp, and the program is rolled back. No stamp may change its owner, unless the
 * operator has said that each place keeps its own.
 */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class RolledBackTasksTest implements Post, Audience {
  private static final int SEEDS = 1500;

  record Item(long row, String owner, long count, long stamp) {}

  record Box(long seed, List<Item> items) {}

  record Shelf(long row, long count, Optional<Item> item) {}

  record Sample(Item item) {}

  record Stock(Item item) {}

  record Crate(Map<String, Item> items) {}

  /** With every item in the space, as the later program reads it. */
  private record Outcome(boolean isParked, List<Item> items) {}

  private record History(Schema later, Schema rolledBack, Schema last) {
    static History of(Program earlier, boolean itemsAreRows, Answer answer) {
      Schema later = Schema.of(stamping(itemsAreRows, false), Schema.of(earlier, null).layout());
      return new History(
          later,
          Schema.of(earlier, later.layout().withMixing(answer)),
          Schema.of(stamping(itemsAreRows, true), later.layout()));
    }
  }

  private static final Item ANN = new Item(0, "Ann", 100, 7);
  private static final Item BOB = new Item(1, "Bob", 50, 8);

  @ParameterizedTest
  @EnumSource
  void unaskedEveryStampStaysWithItsOwner(Shuffling.Loose loose) {
    assertThat(countFiredWithStamps(loose, PARK)).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void withKeptFieldsEveryStampStaysWithItsOwnerOrItsRow(Shuffling.Loose loose) {
    assertThat(countFiredWithStamps(loose, KEEP_FIELDS)).isGreaterThan(SEEDS / 10);
  }

  @ParameterizedTest
  @EnumSource
  void withNoStoredAnswerUpdatesRunAndEveryStampStaysWithItsOwner(Shuffling.Loose loose) {
    assertThat(countFiredWithStamps(loose, NONE)).isGreaterThan(SEEDS / 10);
  }

  private int countFiredWithStamps(Shuffling.Loose loose, Answer answer) {
    boolean itemsAreRows = loose == Shuffling.Loose.ROWS;
    var history = History.of(new Shuffling(loose), itemsAreRows, answer);
    int fired = 0;
    var wrongSeeds = new ArrayList<Integer>();
    for (int seed = 0; seed < SEEDS; seed++) {
      Map<String, Long> stamps = new HashMap<>();
      List<Record> tuples = tuples(seed, itemsAreRows, stamps);
      Outcome outcome = run(history, tuples);
      Function<Item, String> heir =
          it ->
              answer == KEEP_FIELDS && itemsAreRows && it.row < Shuffling.ROWS
                  ? "owner " + it.row
                  : it.owner;
      if (outcome.items.stream().anyMatch(it -> it.stamp != stamps.get(heir.apply(it)))) {
        wrongSeeds.add(seed);
      }
      if (stamps.values().stream().allMatch(stamp -> stamp == 0)) {
        assertThat(outcome.isParked).as("parked without stamps, with seed " + seed).isFalse();
      } else if (!outcome.isParked) {
        fired++;
      }
    }
    assertThat(wrongSeeds).as("%d seeds that misplace a stamp", wrongSeeds.size()).isEmpty();
    return fired;
  }

  @Test
  void rowsAreUpdatedTogetherWhereTheyAre() {
    Outcome outcome = change(KEEP_FIELDS, items -> items.forEach(it -> items.put(it.counted())));
    assertThat(outcome.items)
        .containsExactly(new Item(0, "Ann", 101, 7), new Item(1, "Bob", 51, 8));
  }

  @Test
  void aRowThatIsRemovedAndPutBackKeepsItsStamp() {
    Outcome outcome =
        change(
            KEEP_FIELDS,
            items -> {
              Shuffling.Item ann = items.find(0).orElseThrow();
              items.remove(0);
              items.put(ann);
            });
    assertThat(outcome).isEqualTo(new Outcome(false, List.of(ANN, BOB)));
  }

  /** A known issue: this is sound, but the new item could be a copy. */
  @Test
  void anUnrelatedItemIsStillParkedAfterALookAtAStampedOne() {
    Outcome outcome =
        change(
            KEEP_FIELDS,
            items -> items.find(0).ifPresent(_ -> items.put(new Shuffling.Item(2, "Cy", 0))));
    assertThat(outcome.isParked).isTrue();
  }

  @Test
  void aCopyWithEveryValueChangedIsParkedOrElseKeepsTheStampOfItsRow() {
    Consumer<Rows<Shuffling.Item>> copy =
        items -> {
          Shuffling.Item ann = items.find(0).orElseThrow();
          items.put(new Shuffling.Item(1, "Dr " + ann.owner(), ann.count() + 1));
        };
    assertThat(change(PARK, copy)).isEqualTo(new Outcome(true, List.of(ANN, BOB)));
    assertThat(change(KEEP_FIELDS, copy).items)
        .containsExactly(ANN, new Item(1, "Dr Ann", 101, BOB.stamp));
  }

  @ParameterizedTest
  @CsvSource({"7, 8, true", "7, 0, true", "0, 7, true", "7, 7, true", "0, 0, false"})
  void aSwapOfItemsThatLookAlikeIsParkedIfOneHasAStamp(long one, long other, boolean parks) {
    Program program =
        rules -> {
          var keys = rules.hashed(Long.class);
          rules
              .rule("swap", rules.bag(Shuffling.Box.class, keys, _ -> 0L))
              .with(rules.table(Shuffling.Shelf.class, keys, _ -> 0L, Shuffling.Shelf::row).rows())
              .fire((_, shelves, _) -> {
                var first = shelves.find(0).orElseThrow().item();
                var second = shelves.find(1).orElseThrow().item();
                shelves.put(new Shuffling.Shelf(0, 0, second));
                shelves.put(new Shuffling.Shelf(1, 0, first));
              });
        };
    List<Record> tuples =
        List.of(
            new Shelf(0, 0, Optional.of(new Item(0, "Ann", 1, one))),
            new Shelf(1, 0, Optional.of(new Item(0, "Ann", 1, other))),
            new Box(0, List.of()));

    assertThat(run(History.of(program, false, PARK), tuples).isParked).isEqualTo(parks);
    assertThat(run(History.of(program, false, NONE), tuples).isParked).isEqualTo(one != other);
  }

  @Test
  void soIsAPutOfALookAlikeOverARowThatTheTaskHasNotRead() {
    Program program =
        rules -> {
          var keys = rules.hashed(Long.class);
          rules
              .rule("put", rules.bag(Shuffling.Box.class, keys, _ -> 0L))
              .with(rules.table(Shuffling.Shelf.class, keys, _ -> 0L, Shuffling.Shelf::row).rows())
              .fire((box, shelves, _) ->
                  shelves.put(new Shuffling.Shelf(0, 0, Optional.of(box.items().getFirst()))));
        };
    List<Record> tuples =
        List.of(new Shelf(0, 0, Optional.of(ANN)), new Box(0, List.of(new Item(0, "Ann", 100, 0))));

    assertThat(run(History.of(program, false, PARK), tuples).isParked).isTrue();
    assertThat(run(History.of(program, false, NONE), tuples).isParked).isTrue();
  }

  @Test
  void lookAlikesThatChangePlacesInOneListAreParkedOrElseLeaveTheirStamps() {
    Program program =
        rules -> {
          var boxes = rules.bag(Shuffling.Box.class, rules.hashed(Long.class), _ -> 0L);
          rules
              .rule("reverse", boxes)
              .when(box -> box.seed() == 0)
              .fire((box, out) -> out.emit(boxes, new Shuffling.Box(1, box.items().reversed())));
        };
    List<Item> items = List.of(ANN, new Item(0, "Ann", 100, 8));

    assertThat(run(History.of(program, false, PARK), List.of(new Box(0, items))))
        .isEqualTo(new Outcome(true, items));
    assertThat(run(History.of(program, false, KEEP_FIELDS), List.of(new Box(0, items))))
        .isEqualTo(new Outcome(false, items));
  }

  private Outcome change(Answer answer, Consumer<Rows<Shuffling.Item>> body) {
    Program program =
        rules -> {
          var keys = rules.hashed(Long.class);
          rules
              .rule("change", rules.bag(Shuffling.Box.class, keys, _ -> 0L))
              .with(rules.table(Shuffling.Item.class, keys, _ -> 0L, Shuffling.Item::row).rows())
              .fire((_, items, _) -> body.accept(items));
        };
    return run(History.of(program, true, answer), List.of(ANN, BOB, new Box(0, List.of())));
  }

  /** From none of their items to all have a stamp. The trigger comes last. */
  private static List<Record> tuples(int seed, boolean itemsAreRows, Map<String, Long> stamps) {
    var random = new SplittableRandom(~seed);
    int stampedQuarters = random.nextInt(5);
    var tuples = new ArrayList<Record>();
    Supplier<Item> next =
        () -> {
          int number = stamps.size();
          long stamp = random.nextInt(4) < stampedQuarters ? 1000 + number : 0;
          stamps.put("owner " + number, stamp);
          return new Item(number, "owner " + number, 10L * number, stamp);
        };
    Stream.generate(next).limit(itemsAreRows ? Shuffling.ROWS : 2).forEach(tuples::add);
    for (int row = 0; row < Shuffling.ROWS; row++) {
      tuples.add(new Shelf(row, 0, Optional.of(next.get())));
    }
    tuples.add(new Sample(next.get()));
    tuples.add(new Stock(next.get()));
    tuples.add(new Box(seed, Stream.generate(next).limit(random.nextInt(3)).toList()));
    return tuples;
  }

  private static Program stamping(boolean itemsAreRows, boolean hasCrates) {
    return rules -> {
      var keys = rules.hashed(Long.class);
      rules.bag(Box.class, keys, _ -> 0L);
      rules.bag(Sample.class, keys, _ -> 0L);
      rules.bag(Stock.class, keys, _ -> 0L);
      rules.table(Shelf.class, keys, _ -> 0L, Shelf::row);
      if (hasCrates) rules.bag(Crate.class, keys, _ -> 0L);
      if (itemsAreRows) {
        rules.table(Item.class, keys, _ -> 0L, Item::row);
      } else {
        rules.bag(Item.class, keys, _ -> 0L);
      }
    };
  }

  private Outcome run(History history, List<Record> tuples) {
    var store = new Store();
    var context = new Context(store, 0, new PartitionTable(PartitionTable.ONE_TIER, 1), false);
    var engine =
        new Engine(
            context, this, new EngineTest.PlentyOfRoom(), history.rolledBack, List.of(), this);
    engine.beginBatch(1, 0, 0, true);
    for (Record tuple : tuples) {
      TupleType type = history.later.type(tuple.getClass());
      engine.add(Parcel.of(type, tuple, type.codec().encode(tuple)));
    }
    while (engine.work()) {
      // Until nothing is left to do.
    }
    engine.endBatch();
    var items = new ArrayList<Item>();
    for (TupleType type : history.last.types()) {
      store.scan(
          Trees.tuples(type.id()),
          row -> {
            items.addAll(itemsIn(type.codec().decode(row.bytes())));
            return true;
          });
    }
    return new Outcome(Tuples.parkedCount(store) > 0, items);
  }

  private static List<Item> itemsIn(Object tuple) {
    return switch (tuple) {
      case Box box -> box.items;
      case Shelf shelf -> shelf.item.stream().toList();
      case Sample sample -> List.of(sample.item);
      case Stock stock -> List.of(stock.item);
      case Crate crate -> List.copyOf(crate.items.values());
      default -> List.of((Item) tuple);
    };
  }

  @Override
  public void send(int partition, ParcelView parcel) {
    throw new AssertionError("there is one partition");
  }

  @Override
  public void send(int partition, Letter letter) {
    throw new AssertionError("there is one partition");
  }

  @Override
  public void endChunk(int partition) {}

  @Override
  public boolean isFull(int partition) {
    return false;
  }

  @Override
  public boolean isListening() {
    return false;
  }

  @Override
  public void arrived(Parcel parcel) {}
}
