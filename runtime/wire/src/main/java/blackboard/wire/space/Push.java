package blackboard.wire.space;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one version changed in one partition, for one subscriber. It names every key that changed,
 * in about three bytes, and adds the rows of those that the subscriber holds. So it is true
 * whatever the replica believes the subscriber to hold.
 *
 * @param parked the partition's parked tasks at this version
 * @param tables the changes of each subscribed table, in the order of their keys; no table at all
 *     if this version, and perhaps some before it, had to be skipped
 */
public record Push(int partition, long version, long parked, List<List<Change>> tables) {
  /** A key that differs from the version before and, if they were sent, all the rows now at it. */
  public record Change(Key key, @Nullable List<Reply.Row> rows) {}

  public static Push skipped(int partition, long version) {
    return new Push(partition, version, 0, List.of());
  }

  public static int partitionOf(byte[] encoded) {
    return new Input(encoded).varInt();
  }

  public byte[] encode() {
    var out = new Output();
    out.varInt(partition);
    out.varLong(version);
    out.varLong(parked);
    out.unsigned(tables.size());
    for (List<Change> table : tables) {
      out.unsigned(table.size());
      long high = 0;
      for (Change change : table) {
        out.varLong(change.key.high() - high);
        high = change.key.high();
        out.varLong(change.key.low());
        write(change.rows, out);
      }
    }
    return out.toArray();
  }

  private static void write(@Nullable List<Reply.Row> rows, Output out) {
    out.varInt(rows == null ? -1 : rows.size());
    for (Reply.Row row : rows == null ? List.<Reply.Row>of() : rows) {
      out.varLong(row.row());
      out.bool(row.patch());
      out.bytes(row.bytes());
    }
  }

  public static Push decode(byte[] encoded) {
    var in = new Input(encoded);
    var push = new Push(in.varInt(), in.varLong(), in.varLong(), new ArrayList<>());
    for (int tables = in.count(); tables > 0; tables--) {
      int count = in.count();
      var table = new ArrayList<Change>(count);
      long high = 0;
      for (int i = 0; i < count; i++) {
        high += in.varLong();
        table.add(new Change(new Key(high, in.varLong()), readRows(in)));
      }
      push.tables.add(table);
    }
    return push;
  }

  private static @Nullable List<Reply.Row> readRows(Input in) {
    int count = in.varInt();
    if (count < 0) {
      return null;
    }
    var rows = new ArrayList<Reply.Row>(1);
    for (int i = 0; i < count; i++) {
      rows.add(new Reply.Row(in.varLong(), in.bool(), in.bytes()));
    }
    return rows;
  }
}
