package meridian.index.build;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.rules.Places;

/** Where an {@link Assembly} puts its tuples, and finds those of earlier and other loaders. */
public interface Depot {
  /**
   * Returns once all that a maker has handed out is saved. Several threads may call it.
   *
   * @param cells those whose first tuples are among them
   */
  <T> T save(long[] cells, Function<Consumer<Record>, T> maker);

  default void save(Consumer<Consumer<Record>> maker) {
    var _ =
        save(
            new long[0],
            out -> {
              maker.accept(out);
              return true;
            });
  }

  /** A cell whose {@link Places} are saved, and with them all of its subtree. */
  default Optional<Builder.Finished> find(long cell) {
    return Optional.empty();
  }

  /** The same for a cell that another share builds. It is asked until it finds one. */
  default Optional<Builder.Finished> findOthers(long cell) {
    return find(cell);
  }

  /** Those of every cell that it can find, in parts that may be read side by side. */
  default Stream<Places> places(int part, int parts) {
    return Stream.empty();
  }
}
