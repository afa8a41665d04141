package blackboard.client;

import blackboard.client.transport.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Gives the tuples of all pages, and keeps their snapshot for as long as its reader goes on. */
@Internal
public final class Scan<T extends Record> extends Spliterators.AbstractSpliterator<T> {
  public static final int PAGE = 10_000;
  private static final long RENEW_NANOS = 1_000_000_000;

  public interface Pages<T extends Record> {
    CompletableFuture<Page<T>> fetch(int most, Optional<String> cursor);
  }

  private final Pages<T> pages;
  private final LongSupplier nanos;
  private Iterator<T> tuples = Collections.emptyIterator();
  private Optional<String> cursor = Optional.empty();
  private @Nullable CompletableFuture<Page<T>> next;
  private long renewedNanos;

  public Scan(CompletableFuture<Page<T>> first, Pages<T> pages) {
    this(first, pages, System::nanoTime);
  }

  Scan(CompletableFuture<Page<T>> first, Pages<T> pages, LongSupplier nanos) {
    super(Long.MAX_VALUE, Spliterator.ORDERED);
    this.pages = pages;
    this.nanos = nanos;
    receive(first);
  }

  Stream<T> stream() {
    return StreamSupport.stream(this, false);
  }

  @Override
  public boolean tryAdvance(Consumer<? super T> reader) {
    while (!tuples.hasNext()) {
      if (next == null) return false;
      receive(next);
    }
    if (next != null && nanos.getAsLong() - renewedNanos > RENEW_NANOS) {
      // Any page renews the snapshot. If this one fails, so will the next that is needed.
      var _ = fetch(1);
    }
    reader.accept(tuples.next());
    return true;
  }

  /** Up to so many tuples, all of one page, which bounds their bytes. Empty at the end. */
  public List<T> next(long most) {
    List<T> some = new ArrayList<>();
    while (some.size() < most && (some.isEmpty() || tuples.hasNext())) {
      if (!tryAdvance(some::add)) break;
    }
    return some;
  }

  private void receive(CompletableFuture<Page<T>> coming) {
    Page<T> page = Futures.await(coming);
    tuples = page.tuples().iterator();
    cursor = page.next();
    next = cursor.isPresent() ? fetch(PAGE) : null;
  }

  private CompletableFuture<Page<T>> fetch(int most) {
    renewedNanos = nanos.getAsLong();
    return pages.fetch(most, cursor);
  }
}
