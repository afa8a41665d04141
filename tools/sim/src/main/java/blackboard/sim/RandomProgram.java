package blackboard.sim;

import blackboard.api.Bag;
import blackboard.api.Field;
import blackboard.api.Index;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Program;
import blackboard.api.Rows;
import blackboard.api.Rule;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import blackboard.api.Template;
import blackboard.api.Tiers;
import blackboard.api.View;
import blackboard.client.Parked;
import blackboard.program.InputDef.Kind;
import blackboard.wire.space.PartitionTable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rules drawn from a seed, with every kind of template. Each body hashes all that it sees into all
 * that it writes, so a serial replay notices any wrong input. Outputs have less fuel than their
 * trigger, so every run ends.
 *
 * @param revision programs that differ only in this have the same types and other rules
 * @param tiers more than one only in runs; they share the keys equally
 * @param gain only for a space in runs that begins with one tier
 */
record RandomProgram(
    long seed,
    int revision,
    int keyCount,
    boolean inRuns,
    int tiers,
    boolean timed,
    @Nullable Gain gain,
    int partitions,
    boolean indexed)
    implements Program {
  static final int LONGEST_TIMER_MILLIS = 200;
  static final int LAST_INSTANT_MILLIS = 15_000;
  static final int ROWS_PER_KEY = 3;

  /** A client's {@link Green} with this fuel is refused. */
  static final int REFUSED_FUEL = -1;

  /** The fields that every type has. */
  sealed interface Cell {
    long key();

    int fuel();

    long value();
  }

  record Red(long key, int fuel, long value) implements Cell {}

  record Green(long key, int fuel, long value) implements Cell {}

  record Blue(long key, int fuel, long value) implements Cell {}

  record Gold(long key, int fuel, long value) implements Cell {}

  /** A bag with one merged tuple at a key. */
  record Summed(long key, int fuel, long value) implements Cell {}

  /** A bag merged by row, in a way that depends on the order of arrival and may throw. */
  record Folded(long key, int fuel, long value, long row) implements Cell {}

  /** A table with one row at a key, large enough to be logged as a patch. */
  record Single(long key, int fuel, long value, long[] cells) implements Cell {
    @Override
    public String toString() {
      return "Single[key=%d, value=%d, cells#%d]".formatted(key, value, Arrays.hashCode(cells));
    }
  }

  /** A table with many rows at a key. Some revisions let those expire that have a time. */
  record Many(long key, int fuel, long value, long row, Instant at) implements Cell {}

  /** A table with one row of primitives at a key, which the engine may keep decoded. */
  record Flat(long key, int fuel, long value) implements Cell {}

  /** A bag that no rule uses. */
  record Rare(long key, long id, int copy) {}

  static final List<Class<? extends Record>> TYPES =
      List.of(
          Red.class,
          Green.class,
          Blue.class,
          Gold.class,
          Summed.class,
          Folded.class,
          Single.class,
          Many.class,
          Flat.class);
  static final int PLAIN_BAGS = 4;
  static final int BAGS = 6;
  private static final int SINGLE = 6;
  private static final int MANY = 7;
  private static final int FLAT = 8;

  /** A tuple of the type with this index in {@link #TYPES}. */
  static Record make(int type, long key, int fuel, long value) {
    long row = Math.floorMod(value, ROWS_PER_KEY) - 1L;
    return switch (type) {
      case 0 -> new Red(key, fuel, value);
      case 1 -> new Green(key, fuel, value);
      case 2 -> new Blue(key, fuel, value);
      case 3 -> new Gold(key, fuel, value);
      case 4 -> new Summed(key, fuel, value);
      case 5 -> new Folded(key, fuel, value, row);
      case SINGLE -> new Single(key, fuel, value, new long[value % 2 == 0 ? 2 : 80]);
      case FLAT -> new Flat(key, fuel, value);
      default -> new Many(key, fuel, value, row, timeOf(value));
    };
  }

  /** The last walk for such rows ends well before the last instant. */
  private static Instant timeOf(long value) {
    return Instant.ofEpochMilli(value % 2 == 0 ? 0 : value % (LAST_INSTANT_MILLIS / 2));
  }

  private static long mix(long a, long b) {
    long mixed = (a ^ Long.rotateLeft(b, 29)) * 0x9E3779B97F4A7C15L + b;
    return (mixed ^ (mixed >>> 31)) & 0xFFFF_FFFFL;
  }

  /** Thrown by hand: the text of the JVM's own exceptions depends on what it has compiled. */
  private static void failIf(boolean condition, Cell culprit) {
    if (condition) {
      throw new ArithmeticException(plantedFailure(culprit));
    }
  }

  private static String plantedFailure(Cell culprit) {
    return "planted in " + culprit.value() + ",";
  }

  /** Whether this program can fail that very task in that way. */
  boolean explains(Parked.Task task) {
    boolean ignoresTiers = namesAnywhere() && task.rule().endsWith(ruleSuffix());
    return task.error().contains(plantedFailure((Cell) task.trigger()))
        || (ignoresTiers && task.error().contains("which is in another tier"));
  }

  boolean namesInstants() {
    return timed && mix(seed, 2) % 2 == 0;
  }

  /** Whether every revision has an index of this type that is sorted by value. */
  boolean sortsAlways(int type) {
    return indexed && mix(seed, 10L + type) % 2 == 0;
  }

  /** Each revision draws it anew, so deploys meet tiers that have gone ahead. */
  private boolean worksAhead() {
    return tiers > 1 && mix(seed, 20L + revision) % 3 != 0;
  }

  private boolean isHashed() {
    return seed % 2 == 0;
  }

  private boolean precedesGain() {
    return gain != null && revision < gain.revision();
  }

  /** Some leave dealings across the tiers to come. After a rollback such tasks are parked. */
  private boolean namesAnywhere() {
    return precedesGain() && mix(seed, 1) % 2 == 0;
  }

  private String ruleSuffix() {
    return " of revision " + revision;
  }

  /** A key for a task's template: one of its trigger's tier. */
  private long beside(long triggersKey, long choice) {
    int own = tierOf(triggersKey);
    return keyIn(tier -> namesAnywhere() || tier == own, choice);
  }

  /** A key for a task's output: one of its trigger's tier or a later one, unless runs are joint. */
  private long onward(long triggersKey, long choice, Out out) {
    int own = tierOf(triggersKey);
    boolean anywhere = gain != null && (precedesGain() || gain.staysJoint() || out.joint());
    return keyIn(tier -> anywhere || tier >= own, choice);
  }

  /** A key that lies in no earlier tier than any other. */
  long lastKey(long choice) {
    int last = IntStream.range(0, keyCount).map(this::tierOf).max().orElseThrow();
    return keyIn(tier -> tier == last, choice);
  }

  private long keyIn(IntPredicate allowedTier, long choice) {
    if (tiers == 1 && gain == null) {
      return choice % keyCount;
    }
    int[] keys =
        IntStream.range(0, keyCount).filter(key -> allowedTier.test(tierOf(key))).toArray();
    return keys[(int) (choice % keys.length)];
  }

  private int tierOf(long key) {
    if (gain != null) {
      PartitionTable table = gain.table(partitions);
      return table.tierOf(isHashed() ? table.ofHashed(key, 0) : table.ofRanged(key, keyCount, 0));
    }
    int tier = 0;
    while (key >= firstKey(tier + 1)) {
      tier++;
    }
    return tier;
  }

  private long firstKey(int tier) {
    return (long) keyCount * tier / tiers;
  }

  /** One input of a rule, whose key is the trigger's own if {@code salt} is 0. */
  private record Input(Kind kind, int type, long salt, boolean picky) {}

  @Override
  public void define(Rules rules) {
    if (tiers > 1) {
      Tiers declared = rules.inTiers(IntStream.range(0, tiers).map(_ -> 1).toArray());
      pace(rules);
      var draft = new Draft(rules, declared.across(keyCount));
      draft.declareRules();
      if (worksAhead()) {
        declared.inAnyOrder();
      }
      if (seed % 2 == 0) {
        declared.joinWhile(draft.table(FLAT));
      }
      return;
    }
    Keys<Long> keys = isHashed() ? rules.hashed(Long.class) : rules.ranged(keyCount);
    if (inRuns) {
      rules.inRuns();
      pace(rules);
    }
    new Draft(rules, keys).declareRules();
    if (gain != null) {
      var joined = rules.table(Gain.Joined.class, keys, Gain.Joined::key);
      if (!precedesGain()) {
        rules.inTiersInPlace(joined, gain.shares().stream().mapToInt(it -> it).toArray());
      }
    }
  }

  private void pace(Rules rules) {
    if (mix(seed, 3) % 2 == 0) {
      rules.pace(Duration.ofMillis(250));
    }
  }

  /** Declares one revision. The casts are safe because every tuple is a {@link Cell}. */
  @SuppressWarnings("unchecked")
  private final class Draft {
    private final Dice dice = new Dice(mix(seed, revision));
    private final Rules rules;
    private final Dice indexDice = new Dice(mix(~seed, revision));
    private final List<Object> types = new ArrayList<>();

    /** The table that this revision names as slots. */
    private final int slotted = mix(seed, revision) % 2 == 0 ? SINGLE : FLAT;

    /** The one bag that this revision may test with {@code all}. */
    private final int guarded = worksAhead() ? -1 : dice.nextInt(PLAIN_BAGS + 1) - 1;

    Draft(Rules rules, Keys<Long> keys) {
      this.rules = rules;
      types.add(rules.bag(Red.class, keys, Red::key));
      types.add(rules.bag(Green.class, keys, Green::key));
      types.add(rules.bag(Blue.class, keys, Blue::key));
      types.add(rules.bag(Gold.class, keys, Gold::key));
      types.add(
          rules
              .bag(Summed.class, keys, Summed::key)
              .merge((a, b) -> new Summed(a.key, Math.min(a.fuel, b.fuel), a.value + b.value)));
      types.add(
          rules
              .bag(Folded.class, keys, Folded::key)
              .merge(
                  Folded::row,
                  (a, b) -> {
                    failIf(seed % 3 != 0 && mix(a.value, b.value) % 3 == 0, b);
                    return new Folded(a.key, b.fuel, mix(a.value, b.value), a.row);
                  }));
      types.add(rules.table(Single.class, keys, Single::key));
      types.add(rules.table(Many.class, keys, Many::key, Many::row));
      types.add(rules.table(Flat.class, keys, Flat::key));
      index(0, Red::fuel, Red::value);
      index(1, Green::fuel, Green::value);
      index(2, Blue::fuel, Blue::value);
      index(3, Gold::fuel, Gold::value);
      index(4, Summed::fuel, Summed::value);
      index(5, Folded::fuel, Folded::value);
      index(SINGLE, Single::fuel, Single::value);
      index(MANY, Many::fuel, Many::value);
      index(FLAT, Flat::fuel, Flat::value);
      bag(1).refuseWrites(it -> it.fuel() == REFUSED_FUEL, "no client may write that");
      rules.bag(Rare.class, keys, Rare::key);
      rules.bag(OrderedWorkers.Queued.class, keys, OrderedWorkers.Queued::key).leasedInOrder();
      rules.bag(Connectors.Streamed.class, keys, Connectors.Streamed::key);
    }

    /** Each revision draws its own, so deploys and rollbacks add and drop them. */
    private <R> void index(int type, Field<R, ?> fuel, Field<R, ?> value) {
      if (!indexed) {
        return;
      }
      Supplier<Index<R>> next =
          () -> (Index<R>) (type < BAGS ? bag(type).index() : table(type).index());
      if (indexDice.nextBoolean()) {
        next.get().on(fuel);
      }
      if (sortsAlways(type) || indexDice.chance(0.3)) {
        next.get().sortedBy(value);
      }
      if (indexDice.chance(0.3)) {
        next.get().sortedBy(fuel);
      }
      if (indexDice.chance(0.3)) {
        next.get().on(fuel).sortedBy(value);
      }
      if (indexDice.chance(0.3)) {
        next.get().on(value).on(fuel);
      }
    }

    void declareRules() {
      for (int i = dice.nextInt(2, 9); i > 0; i--) {
        declareRule("rule " + i + ruleSuffix());
      }
      if (timed && dice.chance(0.3)) {
        bag(0).expireAfter(Duration.ofMillis(LONGEST_TIMER_MILLIS));
      }
      if (namesInstants() && dice.chance(0.8)) {
        var age = Duration.ofMillis(dice.nextLong(LONGEST_TIMER_MILLIS));
        ((Table<Long, Many>) types.get(MANY)).expireAfter(age, Many::at);
      }
    }

    private Bag<Long, Cell> bag(int type) {
      return (Bag<Long, Cell>) types.get(type);
    }

    private Table<Long, Cell> table(int type) {
      return (Table<Long, Cell>) types.get(type);
    }

    private void declareRule(String name) {
      long salt = dice.nextLong();
      Rule<Cell> rule = rules.rule(name, bag(dice.nextInt(BAGS)));
      if (dice.chance(0.3)) {
        boolean fragile = dice.chance(0.2);
        rule =
            rule.when(trigger -> {
              long digest = mix(salt, trigger.value());
              failIf(fragile && digest % 10 == 0, trigger);
              return digest % 3 != 0;
            });
      }
      if (dice.chance(0.2)) {
        rule = rule.priority(trigger -> trigger.value() % 5);
      }
      // Only where all of a type's rules have stages are its tuples deferred.
      if (inRuns && (dice.chance(0.4) || seed % 3 == 0)) {
        rule = rule.stage(trigger -> (int) (mix(salt, trigger.value()) % 3));
      }
      if (timed && dice.chance(0.25)) {
        Duration wait = Duration.ofMillis(dice.nextLong(1, LONGEST_TIMER_MILLIS));
        rule =
            namesInstants() && salt % 3 != 0
                ? rule.at(trigger ->
                    Instant.ofEpochMilli(mix(salt, trigger.value()) % LAST_INSTANT_MILLIS))
                : rule.after(wait);
      }
      List<Input> inputs = new ArrayList<>();
      for (int i = dice.pick(List.of(0, 1, 1, 2, 2, 3, 4)); i > 0; i--) {
        inputs.add(anyInput());
      }
      Body body = new Body(salt, inputs, dice.chance(0.2));
      // How much a gather finds depends on timing, so no guard may count on it.
      boolean mayGuard = inputs.stream().noneMatch(input -> input.kind == Kind.GATHER);
      BiPredicate<Cell, List<Object>> guard = (t, args) -> body.digest(t, args) % 3 != 0;
      attach(rule, inputs, mayGuard && dice.chance(0.3) ? guard : null, body);
    }

    private Input anyInput() {
      // Two thirds of tiered revisions work ahead and cannot use all(), so the rest use it thrice.
      boolean makesUp = tiers > 1 && guarded >= 0 && dice.chance(0.28);
      Kind kind = makesUp ? Kind.ALL : dice.pick(List.of(Kind.values()));
      if (kind == Kind.ALL && guarded < 0) {
        return anyInput();
      }
      int type =
          switch (kind) {
            case TAKE, TAKE_ANY, READ -> dice.nextInt(PLAIN_BAGS);
            case GATHER -> dice.nextInt(BAGS);
            case ALL -> guarded;
            case EXISTING, SLOT -> slotted;
            case ROWS -> MANY;
          };
      long salt = kind == Kind.GATHER || dice.chance(0.3) ? 0 : dice.nextLong(1, 1000);
      return new Input(kind, type, salt, dice.nextBoolean());
    }

    private long keyOf(Input input, Cell trigger) {
      return input.salt == 0
          ? trigger.key()
          : beside(trigger.key(), mix(input.salt, trigger.value()));
    }

    private Template<Cell, Object> template(Input input) {
      Function<Cell, Long> key = trigger -> keyOf(input, trigger);
      boolean implied = input.salt == 0 && input.picky;
      Template<Cell, ?> template =
          switch (input.kind) {
            case TAKE -> input.picky ? pickyTake(bag(input.type), key) : bag(input.type).take(key);
            case TAKE_ANY ->
                bag(input.type)
                    .takeAny(t -> List.of(key.apply(t), beside(t.key(), t.value()), t.key()));
            case READ -> bag(input.type).read(key);
            case GATHER -> bag(input.type).gather();
            case ALL -> bag(input.type).all(key);
            case EXISTING -> table(slotted).existing(key);
            case SLOT -> implied ? table(slotted).slot() : table(slotted).slot(key);
            case ROWS -> implied ? table(MANY).rows() : table(MANY).rows(key);
          };
      return (Template<Cell, Object>) template;
    }

    /** The runtime indexes comparisons, and can only try the last test. */
    private Template<Cell, Cell> pickyTake(Bag<Long, Cell> bag, Function<Cell, Long> key) {
      return switch (Math.floorMod(seed, 3)) {
        case 0 -> bag.take(key, (t, it) -> t.fuel() == it.fuel());
        case 1 -> bag.take(key, (t, it) -> t.value() < it.value());
        default -> bag.take(key, (t, it) -> mix(t.value(), it.value()) % 2 == 0);
      };
    }

    private void attach(
        Rule<Cell> rule,
        List<Input> inputs,
        @Nullable BiPredicate<Cell, List<Object>> guard,
        Body body) {
      if (inputs.isEmpty()) {
        rule.fire((t, out) -> body.run(t, List.of(), out));
        return;
      }
      var one = rule.with(template(inputs.get(0)));
      if (inputs.size() == 1) {
        (guard == null ? one : one.when((t, a) -> guard.test(t, List.of(a))))
            .fire((t, a, out) -> body.run(t, List.of(a), out));
        return;
      }
      var two = one.with(template(inputs.get(1)));
      if (inputs.size() == 2) {
        (guard == null ? two : two.when((t, a, b) -> guard.test(t, List.of(a, b))))
            .fire((t, a, b, out) -> body.run(t, List.of(a, b), out));
        return;
      }
      var three = two.with(template(inputs.get(2)));
      if (inputs.size() == 3) {
        (guard == null ? three : three.when((t, a, b, c) -> guard.test(t, List.of(a, b, c))))
            .fire((t, a, b, c, out) -> body.run(t, List.of(a, b, c), out));
        return;
      }
      var four = three.with(template(inputs.get(3)));
      (guard == null ? four : four.when((t, a, b, c, d) -> guard.test(t, List.of(a, b, c, d))))
          .fire((t, a, b, c, d, out) -> body.run(t, List.of(a, b, c, d), out));
    }

    private final class Body {
      private final long salt;
      private final List<Input> inputs;
      private final boolean fragile;

      Body(long salt, List<Input> inputs, boolean fragile) {
        this.salt = salt;
        this.inputs = inputs;
        this.fragile = fragile;
      }

      long digest(Cell trigger, List<Object> arguments) {
        long digest = mix(salt, trigger.value());
        for (int i = 0; i < inputs.size(); i++) {
          digest = mix(digest, digest(inputs.get(i).kind, arguments.get(i)));
        }
        return digest;
      }

      private long digest(Kind kind, Object argument) {
        return switch (kind) {
          case TAKE, TAKE_ANY, READ -> ((Cell) argument).value();
          case GATHER, ALL, ROWS -> {
            long sum = 0;
            for (Cell cell : (Iterable<Cell>) argument) {
              sum += mix(cell.value(), cell.fuel());
            }
            yield sum;
          }
          case EXISTING, SLOT -> {
            Slot<Cell> slot = (Slot<Cell>) argument;
            if (!slot.exists()) {
              yield 0;
            }
            yield slot.get() instanceof Single single
                ? mix(single.value, Arrays.hashCode(single.cells))
                : slot.get().value();
          }
        };
      }

      void run(Cell trigger, List<Object> arguments, Out out) {
        long digest = mix(digest(trigger, arguments), out.stage());
        for (int i = 0; i < inputs.size(); i++) {
          digest = mix(digest, i);
          change(inputs.get(i), trigger, arguments.get(i), digest, out);
        }
        for (int i = 0; i < 2 && trigger.fuel() > 0; i++) {
          digest = mix(digest, i);
          int type = (int) (digest % (BAGS + 1));
          if (type != guarded && type != BAGS) {
            long key = digest % 5 == 0 ? trigger.key() : onward(trigger.key(), mix(digest, 1), out);
            out.emit(bag(type), (Cell) make(type, key, trigger.fuel() - 1, mix(digest, 2)));
          }
        }
        // Last, so that there is something to undo.
        failIf(fragile && digest % 5 == 0, trigger);
      }

      private void change(Input input, Cell trigger, Object argument, long digest, Out out) {
        long key = keyOf(input, trigger);
        switch (input.kind) {
          case TAKE, TAKE_ANY, READ, GATHER -> {}
          case ALL -> {
            if (trigger.fuel() > 0 && (((View<Cell>) argument).isEmpty() || digest % 4 == 0)) {
              out.emit(bag(guarded), (Cell) make(guarded, key, 0, digest));
            }
          }
          case EXISTING, SLOT -> {
            Slot<Cell> slot = (Slot<Cell>) argument;
            if (digest % 7 == 0) {
              slot.remove();
            } else if (digest % 7 > 1 && slotted == FLAT) {
              slot.set(new Flat(key, 0, mix(digest, digest(Kind.SLOT, slot))));
            } else if (digest % 7 > 1) {
              long[] cells = ((Single) slot.orElse((Cell) make(SINGLE, key, 0, digest))).cells;
              cells[(int) (digest % cells.length)] = digest;
              slot.set(new Single(key, 0, digest, cells));
            }
          }
          case ROWS -> {
            Rows<Cell> rows = (Rows<Cell>) argument;
            if (digest % 4 == 0) {
              rows.remove(mix(digest, 3) % ROWS_PER_KEY - 1);
            } else if (digest % 4 > 1) {
              rows.put((Cell) make(MANY, key, 0, mix(digest, digest(Kind.ROWS, rows.range(0, 2)))));
            }
          }
        }
      }
    }
  }
}
