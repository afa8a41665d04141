package blackboard.client;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRowsTest {
  record Page(byte[] bytes) {}

  private static final Codec<Object> CODEC = Codec.ofType(Page.class);

  private static Page page(int mark) {
    byte[] bytes = new byte[1000];
    bytes[500] = (byte) mark;
    return new Page(bytes);
  }

  @Test
  void laterPatchesLeaveTheRowsOfEarlierVersionsAloneThoughNobodyHasReadThem() {
    int[] marks = {1, 1, 2, 2, 3};
    List<Reply.Row> whole = List.of(new Reply.Row(7, false, CODEC.encode(page(marks[0]))));
    List<KeyRows<Page>> versions = new ArrayList<>();
    versions.add(new KeyRows<>(CODEC, 0, whole, new KeyRows<Page>(CODEC, -1, List.of(), null)));
    for (int i = 1; i < marks.length; i++) {
      byte[] patch = Patch.between(CODEC.encode(page(marks[i - 1])), CODEC.encode(page(marks[i])));
      versions.add(
          new KeyRows<>(CODEC, i, List.of(new Reply.Row(7, true, patch)), versions.getLast()));
    }
    for (int i = 0; i < marks.length; i++) {
      assertThat(versions.get(i).find(7).orElseThrow().bytes()).isEqualTo(page(marks[i]).bytes());
    }
  }
}
