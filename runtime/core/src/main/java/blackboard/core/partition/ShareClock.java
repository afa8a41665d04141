package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Report;
import blackboard.wire.Timeline;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Notes in the timeline how one leader spent its share of each stage: from the batch that entered
 * the stage until the commit that lets its report leave. More work may come after a report, and the
 * next line then includes the last.
 */
final class ShareClock {
  /** What a leader waits for between two batches. */
  enum Wait {
    /** The stage's opening, or tuples of other partitions. */
    INPUT,
    /** A thread, with work in hand. */
    THREAD,
    /** Room in its log. */
    LOG
  }

  private static final class Spent {
    final Phase phase;
    final long bytesBefore;
    final Map<Wait, Long> waitedNanos = new EnumMap<>(Wait.class);
    long workedNanos;
    long computedNanos;
    @Nullable Report reported;

    Spent(Phase phase, long bytesBefore) {
      this.phase = phase;
      this.bytesBefore = bytesBefore;
    }
  }

  private record Held(long entries, long reportedNanos, long[] figures) {}

  private final Timeline timeline;
  private final Context context;
  private final UncommittedEntries log;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private @Nullable Spent spent;
  private @Nullable Report report;
  private Wait waitsFor = Wait.INPUT;
  private long sinceNanos;
  private long threadNanos;
  private long bytesBefore;

  ShareClock(Timeline timeline, Context context, UncommittedEntries log) {
    this.timeline = timeline;
    this.context = context;
    this.log = log;
  }

  void turnBegins(long nowNanos) {
    noteCommitted(nowNanos);
    if (spent != null) {
      spent.waitedNanos.merge(waitsFor, nowNanos - sinceNanos, Long::sum);
    }
    sinceNanos = nowNanos;
    threadNanos = timeline.threadNanos();
    bytesBefore = log.proposedBytes();
  }

  void reports(Report own) {
    report = own;
  }

  void turnEnds(Phase phase, Wait next, long nowNanos) {
    if (spent == null || !(spent.phase.isSameStage(phase) || spent.phase.isSealedBy(phase))) {
      spent = new Spent(phase, bytesBefore);
    }
    spent.workedNanos += nowNanos - sinceNanos;
    spent.computedNanos += timeline.threadNanos() - threadNanos;
    if (report != null && phase.isAdmitted() && !report.equals(spent.reported)) {
      spent.reported = report;
      if (report.quiet()) {
        held.add(new Held(log.proposedCount(), nowNanos, figures(spent)));
      }
    }
    report = null;
    waitsFor = next;
    sinceNanos = nowNanos;
    noteCommitted(nowNanos);
  }

  private void noteCommitted(long nowNanos) {
    while (!held.isEmpty() && held.element().entries <= log.committedCount()) {
      Held line = held.remove();
      line.figures[line.figures.length - 1] = (nowNanos - line.reportedNanos) / 1000;
      timeline.note("share", line.figures);
    }
  }

  /** The last is left for the wait until the commit. */
  private long[] figures(Spent share) {
    return new long[] {
      context.tier,
      share.phase.version(),
      share.phase.stage(),
      context.partition,
      log.proposedBytes() - share.bytesBefore,
      share.workedNanos / 1000,
      share.computedNanos / 1000,
      share.waitedNanos.getOrDefault(Wait.INPUT, 0L) / 1000,
      share.waitedNanos.getOrDefault(Wait.THREAD, 0L) / 1000,
      share.waitedNanos.getOrDefault(Wait.LOG, 0L) / 1000,
      0
    };
  }
}
