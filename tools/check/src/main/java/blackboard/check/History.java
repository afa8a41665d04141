package blackboard.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What the clients of one space did and saw, timed by one clock. */
public final class History {
  /** When a call began, and when its result came. */
  public record Span(long began, long ended) {
    boolean precedes(Span later) {
      return ended < later.began;
    }
  }

  /** What a client was told of a write. */
  public enum Result {
    SAVED,
    REFUSED,
    UNKNOWN
  }

  /** One tuple of a write. */
  public record Write(Span span, Record tuple, Result result) {}

  /** A take, or a lease that was completed. */
  public record Take(Span span, Record tuple) {}

  /** A take that was cancelled or failed, so that a tuple in its scope may have gone back. */
  public record GivenUp(Span span, Predicate<Record> scope) {}

  /** A lease, which hides its tuple from takes whether or not it is ever completed. */
  public record Lease(Span span, Record tuple) {}

  /** A read of all the tuples in a scope, from one state. */
  public record Read(Span span, Predicate<Record> scope, List<Record> seen) {}

  /** A take that found nothing in its scope. */
  public record Miss(Span span, Predicate<Record> scope) {}

  /** All that a watch of one type has seen, since before the space's first write. */
  public record Watch(Class<? extends Record> type, List<Record> seen) {}

  /** An await that answered "finished", and what a read found straight afterwards. */
  public record Finish(Span span, List<Record> seen) {}

  /**
   * What stays the same while rules replace a tuple with its outputs.
   *
   * @param progress never falls, as rules or later writes replace the tuple
   * @param atRest whether no rule has more to do with it
   */
  public record Item(Object identity, long progress, boolean atRest) {}

  /** Tells which tuples stand for an item. At any time exactly one tuple stands for each. */
  @FunctionalInterface
  public interface Lineage {
    Optional<Item> itemOf(Record tuple);
  }

  public final List<Write> writes = new ArrayList<>();

  /** Removals by key. Each one's tuple only names the row. */
  public final List<Write> removals = new ArrayList<>();

  public final List<Watch> watches = new ArrayList<>();
  public final List<Take> takes = new ArrayList<>();
  public final List<GivenUp> givenUp = new ArrayList<>();

  /** What takers got that then vanished without a word. An operator may return these. */
  public final List<Record> unconfirmed = new ArrayList<>();

  public final List<Lease> leases = new ArrayList<>();

  /** The leased tuples whose completion was asked for. */
  public final List<Record> completions = new ArrayList<>();

  public final List<Read> reads = new ArrayList<>();
  public final List<Miss> misses = new ArrayList<>();
  public final List<Finish> finishes = new ArrayList<>();

  /** Times throughout which no two nodes could talk, so that no partition had a majority. */
  public final List<Span> outages = new ArrayList<>();

  /**
   * Times, in nanoseconds, in which a fault held up what the clients and a node sent each other.
   */
  public final List<Span> cutOffs = new ArrayList<>();

  /** False if a client's clock gained more on a node's than {@link Promise#ORDER} allows. */
  public boolean clocksKeptTime = true;
}
