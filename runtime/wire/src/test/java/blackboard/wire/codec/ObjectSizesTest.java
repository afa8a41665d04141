package blackboard.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ObjectSizesTest {
  enum Mark {
    SET
  }

  sealed interface Item {}

  record Empty() implements Item {}

  record Numbers(long one, long two, int three) implements Item {}

  record Text(String text) implements Item {}

  record Boxes(List<Long> numbers) implements Item {}

  record Seats(Map<String, Set<Mark>> seats) implements Item {}

  record Values(Optional<Instant> at, UUID id) implements Item {}

  record Items(List<Item> items) {}

  private static final Codec<Items> CODEC = Codec.of(Items.class);

  static List<Item> items() {
    return List.of(
        new Empty(),
        new Numbers(1, 2, 3),
        new Text("a"),
        new Boxes(List.of(1000L, 2000L)),
        new Seats(Map.of("a", Set.of(Mark.SET), "b", Set.of(Mark.SET))),
        new Values(Optional.of(Instant.ofEpochSecond(1)), new UUID(1, 2)));
  }

  private static byte[] many(Item item) {
    return CODEC.encode(new Items(Collections.nCopies(4000, item)));
  }

  @ParameterizedTest
  @MethodSource("items")
  void aMeterIsToldAboutWhatDecodingAllocates(Item item) {
    byte[] bytes = many(item);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var told = new AtomicLong();
    var _ = new Input(bytes).readAll(CODEC, told::addAndGet);
    long before = threads.getCurrentThreadAllocatedBytes();
    Items decoded = CODEC.decode(bytes);
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(decoded.items()).containsOnly(item);
    assertThat(told.get()).isBetween(allocated * 9 / 10, allocated * 3 / 2);
  }

  @Test
  void aMeterStopsTheDecodingOfOneLargeValue() {
    var in = new Input(many(new Seats(Map.of("a", Set.of(Mark.SET)))));
    var told = new AtomicLong();
    var full = new IllegalStateException("no room");
    assertThatThrownBy(() ->
            in.readAll(
                CODEC,
                bytes -> {
                  if (told.addAndGet(bytes) > 200_000) throw full;
                }))
        .isSameAs(full);
    assertThat(in.objectBytes()).isLessThan(300_000);
  }
}
