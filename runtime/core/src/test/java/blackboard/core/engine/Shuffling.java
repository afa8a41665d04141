package blackboard.core.engine;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.api.Program;
import blackboard.api.Rows;
import blackboard.api.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A program whose one rule moves, copies, wraps and counts items in a way that a seed chooses. */
record Shuffling(Loose loose) implements Program {
  /** How the rule gets the items that lie outside other tuples. */
  enum Loose {
    ROWS,
    TWO_TAKEN,
    TAKEN_AND_READ
  }

  /** Rows with lower numbers are stored before the task. */
  static final int ROWS = 3;

  /** No step changes its owner, or makes up a new one. */
  record Item(long row, String owner, long count) {
    Item at(long otherRow) {
      return new Item(otherRow, owner, count);
    }

    Item counted() {
      return new Item(row, owner, count + 1);
    }
  }

  /** One with a negative seed triggers nothing. */
  record Box(long seed, List<Item> items) {}

  record Shelf(long row, long count, Optional<Item> item) {}

  record Sample(Item item) {}

  record Stock(Item item) {}

  /** The later program leaves this type out. */
  record Crate(Map<String, Item> items) {}

  @Override
  public void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    var boxes = rules.bag(Box.class, keys, _ -> 0L);
    var crates = rules.bag(Crate.class, keys, _ -> 0L);
    var samples = rules.bag(Sample.class, keys, _ -> 0L);
    var stock = rules.bag(Stock.class, keys, _ -> 0L);
    var rule =
        rules
            .rule("shuffle", boxes)
            .when(box -> box.seed >= 0)
            .with(rules.table(Shelf.class, keys, _ -> 0L, Shelf::row).rows());
    if (loose == Loose.ROWS) {
      rule.with(rules.table(Item.class, keys, _ -> 0L, Item::row).rows())
          .with(stock.all(_ -> 0L))
          .fire((box, shelves, items, all, out) -> {
            var steps = new Steps(box, shelves, boxes, crates, out);
            steps.sources.add(() -> Optional.of(all.iterator().next().item));
            steps.addRows(items);
            steps.run();
          });
    } else {
      var items = rules.bag(Item.class, keys, _ -> 0L);
      rule.with(items.take(_ -> 0L))
          .with(loose == Loose.TWO_TAKEN ? items.<Box>take(_ -> 0L) : items.<Box>read(_ -> 0L))
          .with(samples.read(_ -> 0L))
          .fire((box, shelves, first, second, sample, out) -> {
            var steps = new Steps(box, shelves, boxes, crates, out);
            List.of(first, second, sample.item)
                .forEach(item -> steps.sources.add(() -> Optional.of(item)));
            steps.addCopy(item -> out.emit(items, item));
            steps.run();
          });
    }
  }

  private static final class Steps {
    final List<Supplier<Optional<Item>>> sources = new ArrayList<>();
    private final List<Runnable> choices = new ArrayList<>();
    private final SplittableRandom random;

    Steps(Box box, Rows<Shelf> shelves, Bag<?, Box> boxes, Bag<?, Crate> crates, Out out) {
      random = new SplittableRandom(box.seed);
      sources.add(() -> box.items.stream().findFirst());
      sources.add(() -> shelves.find(storedRow()).flatMap(Shelf::item));
      addCopy(item -> out.emit(crates, new Crate(Map.of("top", item))));
      addCopy(item -> out.emit(boxes, new Box(-1, List.of(item))));
      addCopy(item -> shelves.put(new Shelf(anyRow(), 0, Optional.of(item))));
      choices.add(() -> out.emit(boxes, new Box(-1, box.items)));
      choices.add(() -> out.emit(boxes, new Box(-1, box.items.reversed())));
      choices.add(() -> shelves.remove(storedRow()));
      choices.add(() ->
          shelves.find(storedRow()).ifPresent(it -> shelves.put(new Shelf(anyRow(), 1, it.item))));
    }

    void addCopy(Consumer<Item> target) {
      choices.add(() -> pick(sources).get().map(this::maybeCounted).ifPresent(target));
    }

    void addRows(Rows<Item> items) {
      sources.add(() -> items.find(storedRow()));
      addCopy(item -> items.put(item.at(ROWS)));
      Consumer<Consumer<Item>> add =
          step -> choices.add(() -> items.find(storedRow()).ifPresent(step));
      add.accept(item -> items.put(item.counted()));
      add.accept(item -> {
        items.remove(item.row);
        items.put(maybeCounted(item).at(anyRow()));
      });
      add.accept(item -> items.put(maybeCounted(item).at(storedRow())));
      add.accept(one ->
          items
              .find(storedRow())
              .ifPresent(other -> {
                items.put(maybeCounted(one).at(other.row));
                items.put(maybeCounted(other).at(one.row));
              }));
    }

    void run() {
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        pick(choices).run();
      }
    }

    private Item maybeCounted(Item item) {
      return random.nextBoolean() ? item.counted() : item;
    }

    private long storedRow() {
      return random.nextInt(ROWS);
    }

    private long anyRow() {
      return random.nextInt(ROWS + 1);
    }

    private <T> T pick(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }
  }
}
