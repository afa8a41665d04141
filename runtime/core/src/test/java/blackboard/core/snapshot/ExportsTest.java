package blackboard.core.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedWrites;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.core.verbs.Edit;
import blackboard.wire.space.Away;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a held space has changed since a snapshot comes in pages of bounded work. */
class ExportsTest {
  private static final int ROWS = 240_000;

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 100000", "7, 3", "240000, 1", "240000, 100000"})
  void eachChangedRowComesOnceAndNoPageLooksAtThemAll(int keys, int oneIn) {
    var state = new Store();
    for (int i = 0; i < ROWS; i++) state.put(Trees.tuples(i % 2), i % keys, 0, i, new byte[1]);
    Store older = state.fork();
    for (int i = 0; i < ROWS; i++) {
      if (i % oneIn == 0) {
        state.put(Trees.tuples(i % 2), i % keys, 0, i, new byte[2]);
      } else if (keys == ROWS) {
        state.remove(Trees.tuples(i % 2), i, 0, i);
      }
    }
    var rows = new ArrayList<Long>();
    Optional<Content.Cursor> after = Optional.empty();
    int pages = 0;
    do {
      var request = new Request.ExportHeld(1, 0, List.of(0, 1), after);
      var page = (Reply.Exported) Exports.heldPage(state, older, request);
      page.contents().forEach(content -> rows.add(content.position().row()));
      after = page.next();
    } while (++pages < 100 && after.isPresent());
    assertThat(pages).isBetween(4, 10);
    assertThat(rows.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, ROWS).filter(i -> i % oneIn == 0).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aBackupHasAWaitingReturnOnlyIfThatUndoesItsTake(boolean isLate, int expected) {
    var state = new Store();
    var tuple = new Away(new Position(new Key(1, 0), 0), new byte[1]);
    var back = new Edit.PutBack(0, List.of(tuple), isLate, OptionalLong.empty());
    state.put(Trees.INBOX, 0, 0, 1, Edit.CODEC.encode(back));

    var page =
        (Reply.Exported) Exports.page(state, new Request.Export(1, List.of(0), Optional.empty()));
    assertThat(page.contents()).hasSize(expected);
  }

  @Test
  void parkedWritesOfSeveralPagesAreEachExportedOnceBeforeTheTuples() {
    var state = new Store();
    var why = new Failure("write Row", "x".repeat(1 << 20));
    for (int number = 0; number < 24; number++) {
      var row = new Parcel(number / 12, number, 0, 0, new byte[1]);
      new ParkedWrites(state).add(new ParkedWrites.Write(number, row, why));
    }
    state.put(Trees.tuples(0), 24, 0, 0, new byte[1]);

    var keys = new ArrayList<Long>();
    int pages = 0;
    Optional<Content.Cursor> next = Optional.empty();
    do {
      var page = (Reply.Exported) Exports.page(state, new Request.Export(1, List.of(0, 1), next));
      page.contents().forEach(it -> keys.add(it.position().key().high()));
      next = page.next();
      pages++;
    } while (next.isPresent());
    assertThat(pages).isGreaterThan(2);
    assertThat(keys).isEqualTo(LongStream.rangeClosed(0, 24).boxed().toList());
  }
}
