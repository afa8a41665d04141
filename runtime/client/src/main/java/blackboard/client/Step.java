package blackboard.client;

import blackboard.program.Layout;
import blackboard.wire.space.TraceEvent;
import java.util.List;
import java.util.stream.Stream;

/**
 * One committed step of a traced space. Sorting all partitions' steps by {@code time}, a logical
 * clock, gives a serial order of them; ties may go either way. Tuples are left as they are stored,
 * since a trace spans every revision of the program.
 */
public sealed interface Step {
  long time();

  /** A stored tuple, and the name of its type. */
  record Tuple(String type, byte[] bytes) {}

  /**
   * A client's tuple entered its bag or table, a leased take's output was emitted, or a taker gave
   * back a tuple that had reached nobody.
   */
  record Wrote(long time, Tuple tuple) implements Step {}

  /** A tuple was taken, removed or dropped by a client, or its lease was completed. */
  record Removed(long time, Tuple tuple) implements Step {}

  /** A tuple that was written or emitted earlier reached its bag, which has a merge. */
  record Merged(long time, Tuple tuple) implements Step {}

  /**
   * A task committed.
   *
   * @param chosen for each of the rule's inputs, the bag tuples that it got; empty for a table
   */
  record Fired(
      long time,
      String rule,
      int stage,
      byte[] trigger,
      List<List<byte[]>> chosen,
      List<Tuple> emitted)
      implements Step {}

  @Internal
  static Stream<Step> of(TraceEvent event, Layout layout) {
    return Stream.ofNullable(
        switch (event) {
          case TraceEvent.Wrote it -> new Wrote(it.time(), named(it.tuple(), layout));
          case TraceEvent.Returned it ->
              it.isVoid() ? null : new Wrote(it.time(), named(it.tuple(), layout));
          case TraceEvent.Removed it -> new Removed(it.time(), named(it.tuple(), layout));
          case TraceEvent.Merged it -> new Merged(it.time(), named(it.tuple(), layout));
          case TraceEvent.Fired it ->
              new Fired(
                  it.time(),
                  it.rule(),
                  it.stage(),
                  it.trigger(),
                  it.chosen(),
                  it.emitted().stream().map(tuple -> named(tuple, layout)).toList());
          // Any other event is a note for the checkers.
          default -> null;
        });
  }

  private static Tuple named(blackboard.wire.space.Tuple tuple, Layout layout) {
    return new Tuple(layout.types().get(tuple.type()).name(), tuple.bytes());
  }
}
