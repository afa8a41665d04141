package blackboard.client.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Table;
import blackboard.api.View;
import blackboard.client.transport.ReplyRoom;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryRowsTest {
  private static final long HEAP_BYTES = 8 << 20;
  private static final long WORKING_BYTES = HEAP_BYTES / 64;

  record Line(long device, long number, String text) {}

  private final TupleType type =
      Schema.of(
              rules ->
                  rules.table(Line.class, rules.hashed(Long.class), Line::device, Line::number),
              null)
          .type(Line.class);
  private final Account memory = Account.forHeap(HEAP_BYTES);
  private final ReplyRoom room = new ReplyRoom(memory, memory.open(Use.REPLIES));
  private final TreeMap<Long, Line> lines = new TreeMap<>();
  private int fetches;

  private void store(LongStream numbers, int length) {
    String text = "x".repeat(length);
    numbers.forEach(number -> lines.put(number, new Line(0, number, text)));
  }

  private Reply.Fetched fetch(TupleType asked, Key key, long fromRow, int mostBytes) {
    fetches++;
    assertThat((long) mostBytes).isLessThan(WORKING_BYTES / 2 + memory.heldBytes());
    var rows = new ArrayList<Reply.Row>();
    int left = mostBytes;
    for (Line line : lines.tailMap(fromRow).values()) {
      byte[] bytes = asked.codec().encode(line);
      left -= bytes.length + 64;
      if (left < 0) {
        var rest = new Reply.NextRow(line.number, bytes.length + 64);
        return new Reply.Fetched(List.of(rows), Optional.of(rest));
      }
      rows.add(new Reply.Row(line.number, false, bytes));
    }
    return new Reply.Fetched(List.of(rows), Optional.empty());
  }

  private QueryRows run() {
    return new QueryRows(
        1,
        this::fetch,
        (_, _, _, _) -> {
          throw new AssertionError("there is no index");
        },
        room,
        WORKING_BYTES,
        _ -> {});
  }

  @SuppressWarnings("unchecked")
  private View<Line> at(QueryRows rows, long device) {
    return rows.at((Table<Long, Line>) (Object) type, device);
  }

  @Test
  void aKeyLargerThanTheHeapIsReadWithinTheRoom() {
    store(LongStream.range(-5000, 5000).map(i -> 3 * i), 1000);
    store(LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE), 1);
    try (QueryRows rows = run()) {
      View<Line> view = at(rows, 0);
      assertThat(view.find(14_997)).contains(lines.get(14_997L));
      assertThat(fetches).isLessThan(4);
      assertThat(view).containsExactlyElementsOf(lines.values());
      for (long row = -15_003; row < 15_003; row += 997) {
        assertThat(view.find(row)).isEqualTo(Optional.ofNullable(lines.get(row)));
        assertThat(view.range(row, row + 300))
            .containsExactlyElementsOf(lines.subMap(row, row + 300).values());
      }
      assertThat(view.range(Long.MIN_VALUE, Long.MIN_VALUE)).isEmpty();
      assertThat(view.find(Long.MAX_VALUE)).isPresent();
    }
    assertThat(memory.heldBytes()).isBetween(1L, memory.readersRoomBytes() / 2);
  }

  @Test
  void aKeyThatFitsIsNotFetchedRowByRowInAnyOrder() {
    store(LongStream.range(0, 2000), 30);
    try (QueryRows rows = run()) {
      for (long row = 1999; row >= 0; row--) assertThat(at(rows, 0).find(row)).isPresent();
    }
    assertThat(fetches).isLessThan(20);
  }

  @Test
  void aRowLargerThanAPageIsChargedBeforeItComesAndOnlyOnceIfTheQueryRunsAgain() {
    store(LongStream.of(0), 500_000);
    var held = new ArrayList<Long>();
    for (int attempt = 0; attempt < 3; attempt++) {
      try (QueryRows rows = run()) {
        assertThat(at(rows, 0).find(0)).isPresent();
      }
      held.add(memory.heldBytes());
    }
    assertThat(held).containsOnly(held.getFirst());
    assertThat(held.getFirst()).isGreaterThan(500_000);
  }

  @Test
  void withoutRoomALargeRowIsRefusedAndPagesAreStillRead() {
    store(LongStream.range(0, 500), 1000);
    store(LongStream.of(500), 500_000);
    memory.open(Use.REPLIES).set(memory.readersRoomBytes());
    try (QueryRows rows = run()) {
      assertThat(at(rows, 0).range(0, 500)).hasSize(500);
      assertThatThrownBy(() -> at(rows, 0).find(500)).hasMessageContaining("retry soon");
    }
  }
}
