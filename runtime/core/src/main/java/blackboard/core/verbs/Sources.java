package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SourceProgress;
import java.util.ArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * How far each source has been appended here. Unlike a reply, that is kept for good, so a repeat
 * may come at any time. journal/topic-to-tuples.md has the reasons.
 */
record Sources(Context context, Ledger ledger) {
  private static final Codec<SourceProgress> PROGRESS = Codec.of(SourceProgress.class);

  /** Makes a write of the tuples that the partition has not had, and notes them if it is saved. */
  Outcome append(Request.Append append, Function<Request.Write, Outcome> write) {
    check(append);
    Key source = append.source();
    byte[] stored = context.store.get(Trees.META, Trees.META_SOURCES, source.high(), source.low());
    SourceProgress before = stored == null ? SourceProgress.NONE : PROGRESS.decode(stored);
    long had =
        before.marks().stream()
            .filter(it -> it.revision() == append.revision())
            .mapToLong(SourceProgress.Mark::end)
            .reduce(before.savedBelow(), Math::max);
    long[] positions = append.positions();
    int first = 0;
    while (first < positions.length && positions[first] < had) first++;

    var marks = new ArrayList<>(before.marks());
    if (first < positions.length) {
      Outcome outcome =
          write.apply(
              new Request.Write(append.id(), append.tuples().subList(first, positions.length)));
      if (!(outcome instanceof Outcome.Ready)) return outcome;
      marks.removeIf(it -> it.revision() == append.revision());
      marks.add(
          new SourceProgress.Mark(
              append.revision(), append.program(), positions[positions.length - 1] + 1));
    }
    long savedBelow = Math.max(before.savedBelow(), append.savedBelow());
    marks.removeIf(it -> it.end() <= savedBelow);
    var after = new SourceProgress(savedBelow, marks);
    if (!after.equals(before)) {
      context.store.put(
          Trees.META, Trees.META_SOURCES, source.high(), source.low(), PROGRESS.encode(after));
    }
    return new Outcome.Ready(new Reply.Appended(after));
  }

  private void check(Request.Append append) {
    Refusal.requireLevel(context, FormatLevel.V5);
    long[] positions = append.positions();
    if (positions.length != append.tuples().size()
        || IntStream.range(1, positions.length).anyMatch(i -> positions[i - 1] >= positions[i])) {
      throw Refusal.invalid("each tuple needs a position, and they must rise");
    }
    // Only then are the marks of other revisions final, as the client takes them to be.
    if (append.revision() != Math.max(1, ledger.phase().revision())
        || append.revision() != context.revision) {
      throw new Refusal(
          Reply.Why.NOT_YET, "partition %d is changing its program".formatted(context.partition));
    }
  }
}
