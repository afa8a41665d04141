package meridian.transit.store;

import blackboard.client.Blackboard;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import meridian.heap.HeapBudget;
import meridian.rules.transit.Dataset;
import meridian.rules.transit.Edition;
import meridian.rules.transit.Entry;
import meridian.rules.transit.Message;
import meridian.rules.transit.News;
import meridian.rules.transit.Page;
import meridian.rules.transit.Report;
import meridian.rules.transit.ReportRules.Feed;
import meridian.rules.transit.Shelf;
import meridian.rules.transit.Tally;
import meridian.transit.Timetable;
import meridian.transit.network.Live;
import meridian.transit.network.LiveBuilder;
import meridian.transit.network.Network;
import meridian.transit.store.EditionReader.Weighed;
import org.jspecify.annotations.Nullable;

/** Keeps a space's timetables and reports in memory, and gives each run in a searchable form. */
public final class TransitMirror implements AutoCloseable {
  /** What the largest message takes once it is decoded. */
  private static final long MESSAGE_BYTES = 150 << 20;

  /** The same for an entity with over a hundred calls, and for the largest news of an expiry. */
  private static final long ENTITY_BYTES = 25 << 10;

  private static final long EXPIRY_BYTES = 25 << 10;

  /** Reports are many small records, which take up to so many times what a mirror counts. */
  private static final long MIRROR_UNDERCOUNT = 4;

  private static final long MOST_NEWS_AT_ONCE = 4096;
  private static final int ENTITIES_AT_ONCE = 1024;

  /** Most pages take a megabyte, but the loader of 0.7.0 did not count their text. */
  private static final long ROOM_PER_PAGE_BYTES = 64 << 20;

  private static final Duration RETRY_OF_REPORTS = Duration.ofSeconds(5);
  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(60);

  public final Space space;
  public final Mirror mirror;
  private final HeapBudget heap;
  private final ReportsRoom room;
  private final Runnable withdraw;
  private Map<Edition, Weighed> timetables = Map.of();
  private List<Edition> served = List.of();
  private volatile long timetableBytes;
  private volatile long reportBytes;
  private volatile TransitHealth health = TransitHealth.SOUND;

  /** The first that the builder lacks, or negative until it has read the reports. */
  private long nextNews = -1;

  /** No entity of the news that the builder lacks has a lower order. */
  private long nextOrder;

  private long bytesPerEntity = ENTITY_BYTES;
  private volatile LiveBuilder builder;

  /** The last run that was given out, unless it has been withdrawn. */
  private @Nullable Live given;

  private long givenReportBytes;

  /** What only that run still holds. */
  private long formerTimetableBytes;

  private long formerReportBytes;

  private List<Edition> tooLarge = List.of();
  private long tooLargeBytes;
  private long tooManyReportBytes;
  private long retryNanos = System.nanoTime();

  /** {@code withdraw} must let go of the last run, whose room the next one needs. */
  public TransitMirror(Blackboard cluster, SpaceInfo spec, HeapBudget heap, Runnable withdraw) {
    this.heap = heap;
    this.withdraw = withdraw;
    room = new ReportsRoom(heap);
    builder = new LiveBuilder(new Network(Map.of(), heap.spares));
    space = TransitSpace.open(cluster, spec);
    // Nothing stays in it but the shelf, the tally and the feeds, so it needs no limit.
    mirror =
        space.mirror(
            Long.MAX_VALUE / 8,
            List.of(
                Shelf.class,
                Page.class,
                Tally.class,
                News.class,
                Report.class,
                Feed.class,
                Dataset.class));
    mirror.releaseViewsAfter(Duration.ofSeconds(1));
  }

  /**
   * The newest run that the mirror has. One thread calls this, and it may wait for the cluster.
   *
   * @throws NoRoomException if it does not fit
   */
  public Live newest() {
    while (true) {
      MirrorView view = mirror.latest();
      health = TransitHealth.of(view);
      List<Edition> wanted =
          Objects.requireNonNullElse(view.get(Shelf.class, Shelf.KEY), Shelf.EMPTY).served();
      Tally tally = Objects.requireNonNullElse(view.get(Tally.class, Tally.KEY), Tally.NOTHING);
      try {
        if (!wanted.equals(served)) {
          keeping(view, () -> switchTo(wanted, view));
        } else if (nextNews >= 0 && catchUp(view, tally)) {
          return give(builder.build(view.version()));
        } else {
          keeping(view, () -> readReports(view, tally));
        }
      } finally {
        charge(0);
      }
    }
  }

  /** Of the last run that {@link #newest} has looked at. */
  public TransitHealth health() {
    return health;
  }

  @SuppressWarnings("ReferenceEquality")
  private Live give(Live live) {
    if (given != null && given.network != live.network) given.network.retire();
    given = live;
    givenReportBytes = reportBytes;
    room.note(live.run, timetableBytes, reportBytes);
    formerTimetableBytes = 0;
    formerReportBytes = 0;
    return live;
  }

  private static void keeping(MirrorView view, Runnable longRead) {
    var reading = view.keep(new CompletableFuture<Boolean>());
    try {
      longRead.run();
    } finally {
      reading.complete(true);
    }
  }

  /**
   * False if some of the news is no longer kept, or has no room. Its size is known only once it has
   * been decoded, so it is fetched in as small parts as the worst case needs.
   */
  private boolean catchUp(MirrorView view, Tally tally) {
    bytesPerEntity = ENTITY_BYTES;
    // The first parts are short, in case they show that entities are larger still.
    for (long most = 1; nextNews < tally.news(); most = Math.min(8 * most, MOST_NEWS_AT_ONCE)) {
      long entityBytes = (tally.entities() - nextOrder) * bytesPerEntity;
      // Requests may take the other half meanwhile.
      long free = heap.freeBytes() / 2;
      long fitting = Math.clamp((free - entityBytes) / EXPIRY_BYTES, 0, most);
      long count = Math.min(tally.news() - nextNews, Math.max(free / MESSAGE_BYTES, fitting));
      if (count == 0) return false;
      charge(Math.min(MESSAGE_BYTES, entityBytes));
      if (!applyNews(view, LongStream.range(nextNews, nextNews + count).toArray())) return false;
      charge(0);
    }
    return true;
  }

  private boolean applyNews(MirrorView view, long[] keys) {
    long firstOrder = nextOrder;
    long otherBytes = mirror.sizeBytes();
    view.prefetch(News.class, keys);
    try {
      for (long key : keys) {
        News news = view.get(News.class, key);
        if (news == null) return false;
        apply(news.event());
        nextNews++;
      }
      if (nextOrder > firstOrder) {
        long eachBytes = (mirror.sizeBytes() - otherBytes) / (nextOrder - firstOrder);
        bytesPerEntity = Math.max(bytesPerEntity, MIRROR_UNDERCOUNT * eachBytes);
      }
      return true;
    } finally {
      view.evict(News.class, keys);
    }
  }

  /** A short report on a long trip takes much room, so a message is weighed as it is applied. */
  private void apply(News.Event event) {
    if (event
        instanceof News.Posted(int feed, boolean isFull, long order, List<Message.Entity> all)) {
      for (int first = 0; first == 0 || first < all.size(); first += ENTITIES_AT_ONCE) {
        var some = all.subList(first, Math.min(all.size(), first + ENTITIES_AT_ONCE));
        builder.apply(new News.Posted(feed, isFull && first == 0, order + first, some));
        weighReports();
      }
      nextOrder = order + all.size();
    } else {
      builder.apply(event);
      weighReports();
    }
  }

  /** One bucket at a time, so that the mirror has hardly any to keep up to date. */
  private void readReports(MirrorView view, Tally tally) {
    if (System.nanoTime() - retryNanos < 0) throw noRoomForReports();
    startOver(builder.withoutReports());
    for (long bucket = 0; tally.news() > 0 && bucket < Report.BUCKETS; bucket++) {
      Iterable<Report> reports = view.at(Report.class, bucket);
      view.evict(Report.class, bucket);
      reports.forEach(it -> builder.put(it.feed(), it.entity(), it.order(), it.says()));
      weighReports();
      charge(0);
    }
    nextNews = tally.news();
    nextOrder = tally.entities();
  }

  private void startOver(LiveBuilder empty) {
    builder = empty;
    nextNews = -1;
    reportBytes = 0;
    formerReportBytes = givenReportBytes;
  }

  /** Reports also come through services that have more room than this one. */
  private void weighReports() {
    reportBytes = builder.bytes();
    formerReportBytes = Math.clamp(builder.goneBytes(), formerReportBytes, givenReportBytes);
    long mostBytes = heap.timetablesPeakBytes();
    if (sizeBytes() > mostBytes) {
      tooManyReportBytes = sizeBytes();
      retryNanos = System.nanoTime() + RETRY_OF_REPORTS.toNanos();
      startOver(builder.withoutReports());
      throw noRoomForReports();
    }
    if (heldBytes() > mostBytes) withdrawGiven();
  }

  private NoRoomException noRoomForReports() {
    return new NoRoomException(
        "the timetables and their reports", 2 * heap.heapFor(tooManyReportBytes));
  }

  /** Roughly the heap that the newest timetables and reports take. */
  public long sizeBytes() {
    return timetableBytes + reportBytes;
  }

  private long heldBytes() {
    return sizeBytes() + formerTimetableBytes + formerReportBytes;
  }

  private void charge(long passingBytes) {
    heap.chargeTimetables(sizeBytes(), heldBytes() - sizeBytes() + passingBytes);
  }

  /**
   * Empty if a message whose reports take so much has no room. Any thread may ask, and may wait for
   * the cluster.
   */
  public Optional<ReportsRoom.Claim> claimRoom(Message message, long bytes) {
    return room.claim(bytes, () -> replacedBytes(message));
  }

  /** Whether a newer dataset holds a message off. Any thread may ask, and may wait. */
  public boolean isOutdated(Message message, long timestamp) {
    return message.isFull()
        && mirror
            .latest()
            .compute(it -> Optional.ofNullable(it.get(Dataset.class, Tally.KEY, message.feed())))
            .join()
            .filter(newest -> newest.outdates(message, timestamp))
            .isPresent();
  }

  private long replacedBytes(Message message) {
    Feed feed =
        mirror
            .latest()
            .compute(it -> Optional.ofNullable(it.get(Feed.class, Tally.KEY, message.feed())))
            .join()
            .orElse(null);
    return builder.replacedBytes(
        feed == null ? Entry.NONE : feed.number(), message.isFull(), message.entities());
  }

  private void switchTo(List<Edition> wanted, MirrorView view) {
    if (wanted.equals(tooLarge)) requireRoom(wanted, tooLargeBytes);
    if (trySwitch(wanted, view)) return;
    timetables = new HashMap<>(timetables);
    timetables.keySet().retainAll(wanted);
    served = List.of();
    timetableBytes = timetables.values().stream().mapToLong(Weighed::entryBytes).sum();
    startOver(new LiveBuilder(new Network(Map.of(), heap.spares)));
    withdrawGiven();
  }

  private void requireRoom(List<Edition> editions, long bytes) {
    if (bytes > heap.timetablesRoomBytes()) {
      tooLarge = editions;
      tooLargeBytes = bytes;
      throw new NoRoomException("the timetables", heap.heapFor(bytes));
    }
  }

  /** False if they fit only once the old ones are gone. */
  private boolean trySwitch(List<Edition> wanted, MirrorView view) {
    Map<Edition, Weighed> next = new LinkedHashMap<>();
    long addedBytes = 0;
    for (Edition edition : wanted) {
      Weighed known = timetables.get(edition);
      if (known == null) {
        int pagesAtOnce = Math.clamp(heap.freeBytes() / ROOM_PER_PAGE_BYTES, 1, 32);
        var reader = new EditionReader(builder.network.partOf(edition.lineage()), pagesAtOnce);
        long before = addedBytes;
        next.put(edition, reader.read(edition, view, bytes -> tryCharge(before + bytes)));
        addedBytes += reader.addedBytes();
      } else {
        next.put(edition, known);
        addedBytes += known.networkBytes();
      }
    }
    long bytes = next.values().stream().mapToLong(Weighed::bytes).sum();
    requireRoom(wanted, bytes);
    if (next.values().stream().anyMatch(it -> it.timetable().isEmpty()) || !tryCharge(addedBytes)) {
      return false;
    }
    Map<Long, Timetable> byLineage = new LinkedHashMap<>();
    next.forEach((edition, it) -> byLineage.put(edition.lineage(), it.timetable().orElseThrow()));
    startOver(new LiveBuilder(new Network(byLineage, heap.spares)));
    formerTimetableBytes =
        given == null ? 0 : formerTimetableBytes + timetableBytes + addedBytes - bytes;
    timetableBytes = bytes;
    timetables = next;
    served = wanted;
    retryNanos = System.nanoTime();
    return true;
  }

  private boolean tryCharge(long moreBytes) {
    boolean fits = heldBytes() + moreBytes <= heap.timetablesPeakBytes();
    if (fits) charge(moreBytes);
    return fits;
  }

  /** Returns once the searches that use the last run have ended, as only the collector can tell. */
  private void withdrawGiven() {
    WeakReference<?> old = forgetGiven();
    withdraw.run();
    long endNanos = System.nanoTime() + LONGEST_SEARCH.toNanos();
    for (System.gc(); !old.refersTo(null) && System.nanoTime() - endNanos < 0; System.gc()) {
      if (Thread.currentThread().isInterrupted()) break;
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private WeakReference<?> forgetGiven() {
    Live old = given;
    given = null;
    givenReportBytes = 0;
    formerReportBytes = 0;
    formerTimetableBytes = 0;
    if (old == null || old.network == builder.network) return new WeakReference<>(old);
    old.network.retire();
    return new WeakReference<>(old.network);
  }

  @Override
  public void close() {
    mirror.close();
    if (given != null) given.network.retire();
    heap.chargeTimetables(0, 0);
  }
}
