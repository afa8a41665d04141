package blackboard.program;

import blackboard.api.InPlace;
import blackboard.api.Rows;
import blackboard.api.Slot;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Tries the tests that a rule has after its inputs, where no stored tuples are at hand. */
final class MadeUpInputs {
  /** Enough for three inputs to be empty in each combination, and full with several values. */
  private static final int TRIES = 24;

  private MadeUpInputs() {}

  /** Whether some inputs let an encoded trigger pass. It can miss those that only few values do. */
  static boolean canPass(RuleDef rule, byte[] trigger) {
    RuleDef.Guard guard = rule.inputGuard();
    return guard == null
        || IntStream.range(0, TRIES)
            .anyMatch(seed ->
                rule.trigger()
                    .tryOn(trigger, it -> guard.test(it, arguments(rule.inputs(), seed)))
                    .orElse(false));
  }

  private static Object[] arguments(List<InputDef> inputs, int seed) {
    return IntStream.range(0, inputs.size())
        .mapToObj(i -> argument(inputs.get(i), seed + (long) TRIES * i, ((seed >> i) & 1) == 0))
        .toArray();
  }

  private static Object argument(InputDef input, long seed, boolean prefersEmpty) {
    List<Object> one = Probes.tuple(input.type().recordClass(), seed).stream().toList();
    List<Object> some = prefersEmpty ? List.of() : one;
    return switch (input.kind()) {
      // A test that looks at a tuple which could not be made fails, and no other does.
      case TAKE, TAKE_ANY, READ -> one.isEmpty() ? new Object() : one.getFirst();
      case GATHER -> some;
      case EXISTING -> new Table(one);
      case ALL, SLOT, ROWS -> new Table(some);
    };
  }

  /** It has one row at most, under any number, and cannot be changed. */
  private record Table(List<Object> rows) implements Slot<Object>, Rows<Object> {
    @Override
    public boolean exists() {
      return !rows.isEmpty();
    }

    @Override
    public Object get() {
      return rows.getFirst();
    }

    @Override
    public Object orElse(Object absent) {
      return exists() ? get() : absent;
    }

    @Override
    public Optional<Object> find(long row) {
      return rows.stream().findFirst();
    }

    @Override
    public Iterable<Object> range(long from, long to) {
      return rows;
    }

    @Override
    public Iterator<Object> iterator() {
      return rows.iterator();
    }

    @Override
    public void set(Object row) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void put(Object row) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void remove() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void remove(long row) {
      throw new UnsupportedOperationException();
    }

    @Override
    public InPlace<Object> inPlace() {
      throw new UnsupportedOperationException();
    }

    @Override
    public InPlace<Object> inPlace(long row) {
      throw new UnsupportedOperationException();
    }
  }
}
