package meridian.heap;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  /** Each holder takes what it is allowed, in any order. */
  @Test
  void theHoldersTogetherKeepWithinTheAccount() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      long heapBytes = (128L << 20) << random.nextInt(10);
      long wanted = heapBytes / 100 * random.nextInt(1, 56);
      var heap = new HeapBudget(heapBytes);
      assertThat(heap.roadsRoomBytes(wanted)).isEqualTo(wanted);
      Charge roads = heap.account.open(Use.TUPLES);
      Spares.Group group = heap.spares.group();
      Map<Integer, Slot> slots = new HashMap<>();
      for (int step = 0; step < 100; step++) {
        switch (random.nextInt(3)) {
          case 0 -> roads.set(random.nextLong(heap.roadsRoomBytes(wanted)));
          case 1 -> heap.chargeTimetables(random.nextLong(heap.timetablesRoomBytes()), 0);
          default -> new Slot(slots, step).keepIn(group, heapBytes / 20);
        }
        roads.set(Math.min(roads.bytes(), heap.roadsRoomBytes(wanted)));
        heap.spares.trim();
        assertThat(heap.freeBytes()).as("seed %d", seed).isGreaterThan(heapBytes / 40);
        assertThat(heap.timetablesRoomBytes()).isGreaterThan(heapBytes / 100 * 29);
      }
    }
  }

  @Test
  void sparesAreChargedForAsLongAsTheyCanBeFound() {
    var random = new Random(1);
    var heap = new HeapBudget(64 << 20);
    List<Spares.Group> groups = List.of(heap.spares.group(), heap.spares.group());
    List<Map<Integer, Slot>> slots = List.of(new HashMap<>(), new HashMap<>());
    for (int step = 0; step < 2000; step++) {
      int which = random.nextInt(2);
      new Slot(slots.get(which), random.nextInt(20)).keepIn(groups.get(which), 1 << 20);
      if (step == 1000) groups.getFirst().close();
      assertThat(heap.spares.bytes() >> 20)
          .isEqualTo(slots.getFirst().size() + slots.getLast().size())
          .isLessThanOrEqualTo(16);
    }
    assertThat(slots.getFirst()).isEmpty();
    assertThat(slots.getLast()).isNotEmpty();
  }

  private static final class Slot extends Spare {
    private final Map<Integer, Slot> slots;
    private final int number;

    Slot(Map<Integer, Slot> slots, int number) {
      this.slots = slots;
      this.number = number;
    }

    void keepIn(Spares.Group group, long bytes) {
      group.keep(this, bytes, slots.put(number, this));
    }

    @Override
    protected void evict() {
      slots.remove(number, this);
    }
  }
}
