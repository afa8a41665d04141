package blackboard.program.constants;

import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collector;

/**
 * One of the JDK's collectors, which fills no constant. Its container may come from anywhere: from
 * the program's supplier, from a map that is being grouped into, or from a direct call.
 */
record GuardedCollector(Collector<Object, Object, Object> plain, Constants constants)
    implements Collector<Object, Object, Object> {
  @Override
  public Supplier<Object> supplier() {
    return plain.supplier();
  }

  @Override
  public BiConsumer<Object, Object> accumulator() {
    BiConsumer<Object, Object> add = plain.accumulator();
    return (container, item) -> add.accept(own(container), item);
  }

  @Override
  public BinaryOperator<Object> combiner() {
    BinaryOperator<Object> combine = plain.combiner();
    return (left, right) -> combine.apply(own(left), own(right));
  }

  @Override
  public Function<Object, Object> finisher() {
    return characteristics().contains(Characteristics.IDENTITY_FINISH)
        ? plain.finisher()
        : plain.finisher().compose(this::own);
  }

  @Override
  public Set<Characteristics> characteristics() {
    return plain.characteristics();
  }

  private Object own(Object container) {
    var _ = constants.requireOwn(container);
    return container;
  }
}
