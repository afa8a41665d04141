package blackboard.core.verbs;

import blackboard.core.engine.tuples.Arrival;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedWrites;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.progress.Phase;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts a backup's contents straight into the store of a space that is being restored. No user code
 * runs and no task is made: the engine of the space's next revision finds the triggers.
 */
final class Imports {

  private final Context context;
  private final Store store;
  private final Layout layout;

  private Imports(Context context, Layout layout) {
    this.context = context;
    this.store = context.store;
    this.layout = layout;
  }

  /** Adds all or, with a {@link Refusal}, none. */
  static void addAll(List<Content> contents, Context context, Phase phase, Surroundings node) {
    var imports = new Imports(context, restoredLayout(phase, node));
    imports.check(contents);
    for (int i = 0; i < contents.size(); i++) {
      imports.add(i == 0 ? imports.afterPieces(contents.get(i)) : contents.get(i));
    }
  }

  static void addPiece(byte[] bytes, Context context, Phase phase, Surroundings node) {
    var _ = restoredLayout(phase, node);
    if (pieceBytes(context.store) > 2L * Request.MAX_TUPLE_BYTES) {
      throw Refusal.invalid("the backup holds a tuple past the limit on size");
    }
    context.store.put(Trees.META, Trees.META_PIECES, 0, context.newNumber(), bytes);
  }

  static void removeAll(
      List<Content.Place> places, Context context, Phase phase, Surroundings node) {
    int types = restoredLayout(phase, node).types().size();
    if (places.stream().anyMatch(it -> it.type() < 0 || it.type() >= types)) {
      throw Refusal.invalid("the backup's program has no such tuple type");
    }
    for (Content.Place place : places) {
      int type = place.type();
      Position at = place.position();
      for (int tree : new int[] {Trees.tuples(type), Trees.parked(type), Trees.arrived(type)}) {
        context.store.remove(tree, at.key().high(), at.key().low(), at.row());
      }
    }
  }

  static void addMemos(
      List<Memo> memos, Context context, Sessions sessions, Phase phase, Surroundings node) {
    var _ = restoredLayout(phase, node);
    for (Memo memo : memos) {
      switch (memo) {
        case Memo.Replied it -> sessions.restore(it);
        case Memo.Stepped it -> sessions.restore(it);
        case Memo.Appended it -> Sources.restore(it, context.store);
        case Memo.Draining it -> Drains.restore(it, context.store);
      }
    }
  }

  private static Layout restoredLayout(Phase phase, Surroundings node) {
    Surroundings.Loaded program = node.program().orElseThrow(Refusal::noProgram);
    if (phase.revision() > 0 || !program.spec().isRestoring()) {
      throw Refusal.invalid("the space is not being restored");
    }
    return program.schema().layout();
  }

  /** Joins a tuple's end to the pieces that came before it, if any did. */
  private Content afterPieces(Content end) {
    var pieces = new ArrayList<Row>();
    store.scanAt(Trees.META, Trees.META_PIECES, 0, 0, pieces::add);
    if (pieces.isEmpty()) {
      return end;
    }
    int length = pieces.stream().mapToInt(piece -> piece.bytes().length).sum();
    ByteBuffer whole = ByteBuffer.allocate(length + end.bytes().length);
    for (Row piece : pieces) {
      whole.put(piece.bytes());
      store.remove(Trees.META, piece.high(), piece.low(), piece.row());
    }
    return end.withBytes(whole.put(end.bytes()).array());
  }

  private void check(List<Content> contents) {
    var rows = new HashSet<List<Object>>();
    for (Content content : contents) {
      if (content.type() < 0 || content.type() >= layout.types().size()) {
        throw Refusal.invalid("the backup's program has no tuple type " + content.type());
      }
      if (content instanceof Content.InDoubt) {
        // Its key may be an earlier program's.
        continue;
      }
      Layout.Type type = layout.types().get(content.type());
      if (partitionOf(type, content.position().key()) != context.partition) {
        throw Refusal.invalid(
            "a tuple's key does not belong to partition %d".formatted(context.partition));
      }
      if (!(content instanceof Content.Stored)) {
        if (!layout.inRuns()) {
          throw Refusal.invalid("only a space that works in runs has writes that wait");
        }
      } else if (!type.kind().isBag()
          && (occupant(parcel(content)) != null
              || !rows.add(List.of(content.type(), content.position())))) {
        throw Refusal.invalid(
            "the backup holds two %s rows at one key, and one would be lost; back the space up again with this release"
                .formatted(type.name()));
      }
    }
  }

  private int partitionOf(Layout.Type type, Key key) {
    try {
      return type.partitionOf(key, context.partitions);
    } catch (IllegalArgumentException outOfRange) {
      throw Refusal.invalid(String.valueOf(outOfRange.getMessage()));
    }
  }

  private void add(Content content) {
    Parcel parcel = parcel(content);
    switch (content) {
      case Content.Stored stored -> addStored(stored, parcel);
      case Content.InDoubt doubt -> DoubtList.restore(doubt, layout, context);
      case Content.ParkedWrite write -> {
        var why = new Failure(write.why().rule(), write.why().error());
        new ParkedWrites(store).add(new ParkedWrites.Write(context.newNumber(), parcel, why));
      }
      case Content.WaitingTuple _ -> addWaiting(new Edit.Add(List.of(parcel)));
      case Content.WaitingReturn _ -> addWaiting(new Edit.GiveBack(List.of(parcel)));
      case Content.WaitingRemoval _ -> addWaiting(new Edit.Remove(parcel.spot(), parcel.row()));
    }
  }

  private void addStored(Content.Stored stored, Parcel parcel) {
    int type = parcel.type();
    boolean plain = layout.types().get(type).kind() == Layout.Kind.BAG;
    long row = plain ? numberOf(parcel) : parcel.row();
    Parcel earlier = plain ? null : occupant(parcel);
    if (earlier != null) {
      // A backup of format 1 has no rows. It lists what a merge refused before the waiting tuple.
      String rule = "merge " + layout.types().get(type).name();
      var failure = new Failure(rule, "the merge had failed before the backup");
      Parcel aside = Tuples.parkAside(store, earlier, failure, context::newNumber);
      store.put(Trees.tuples(type), aside.high(), aside.low(), aside.row(), aside.bytes());
    }
    Spot spot = parcel.spot();
    store.put(Trees.tuples(type), spot.high(), spot.low(), row, parcel.bytes());
    stored
        .parked()
        .map(parked -> new Failure(parked.rule(), parked.error()).encode())
        .ifPresent(failure -> store.put(Trees.parked(type), spot.high(), spot.low(), row, failure));
    if (stored.ageMillis().isPresent()) {
      new Arrival(context.clockMillis - stored.ageMillis().getAsLong(), stored.arrivalNumber())
          .save(store, type, spot.high(), spot.low(), row);
      context.nextNumber = Math.max(context.nextNumber, stored.arrivalNumber() + 1);
    }
    context.trace(time -> new TraceEvent.Wrote(time, new Tuple(type, parcel.bytes())));
  }

  /**
   * A plain bag's rows give the order of arrival, also between keys, so they are kept. In an older
   * release's backup, a tuple that was on its way has no number, and in format 1 none has.
   */
  private long numberOf(Parcel parcel) {
    if (parcel.row() < 0 || parcel.row() >= Tuples.FIRST_LATE_ROW || occupant(parcel) != null) {
      return context.newNumber();
    }
    context.nextNumber = Math.max(context.nextNumber, parcel.row() + 1);
    return parcel.row();
  }

  private void addWaiting(Edit edit) {
    store.put(Trees.INBOX, 0, 0, context.newNumber(), Edit.CODEC.encode(edit));
  }

  private @Nullable Parcel occupant(Parcel at) {
    byte[] bytes = store.get(Trees.tuples(at.type()), at.high(), at.low(), at.row());
    return bytes == null ? null : new Parcel(at.type(), at.high(), at.low(), at.row(), bytes);
  }

  private static Parcel parcel(Content content) {
    Key key = content.position().key();
    return new Parcel(
        content.type(), key.high(), key.low(), content.position().row(), content.bytes());
  }

  private static long pieceBytes(Store store) {
    var lengths = new ArrayList<Integer>();
    store.scanAt(Trees.META, Trees.META_PIECES, 0, 0, it -> lengths.add(it.bytes().length));
    return lengths.stream().mapToLong(length -> length + Store.ROW_OVERHEAD_BYTES).sum();
  }
}
