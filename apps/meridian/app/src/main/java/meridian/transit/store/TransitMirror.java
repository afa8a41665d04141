package meridian.transit.store;

import blackboard.client.Blackboard;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.rules.transit.Edition;
import meridian.rules.transit.Entry;
import meridian.rules.transit.News;
import meridian.rules.transit.Page;
import meridian.rules.transit.Report;
import meridian.rules.transit.Shelf;
import meridian.rules.transit.Tally;
import meridian.transit.Timetable;
import meridian.transit.network.Live;
import meridian.transit.network.LiveBuilder;
import meridian.transit.network.Network;

/** Keeps a space's timetables and reports in memory, and gives each run in a searchable form. */
public final class TransitMirror implements AutoCloseable {
  private static final long MOST_NEWS_BEHIND = 100_000;

  /** The road's cache takes two fifths of the heap. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() * 3 / 10;

  /** What a page takes once it is part of a network. */
  private static final long PAGE_BYTES = 600 << 10;

  public final Space space;
  public final Mirror mirror;
  private Map<Edition, Timetable> timetables = Map.of();
  private volatile List<Edition> served = List.of();
  private volatile long reportBytes;
  private volatile TransitHealth health = TransitHealth.SOUND;

  /** The first that the builder lacks, or negative until it has read the reports. */
  private long nextNews = -1;

  private LiveBuilder builder = new LiveBuilder(new Network(Map.of()));

  public TransitMirror(Blackboard cluster, SpaceInfo spec) {
    space = TransitSpace.open(cluster, spec);
    // Nothing stays in it but the shelf and the tally, so it needs no limit.
    mirror =
        space.mirror(
            Long.MAX_VALUE / 8,
            List.of(Shelf.class, Page.class, Tally.class, News.class, Report.class));
    mirror.releaseViewsAfter(Duration.ofSeconds(1));
  }

  /** The newest run that the mirror has. One thread calls this, and it may wait for the cluster. */
  public Live newest() {
    while (true) {
      MirrorView view = mirror.latest();
      health = TransitHealth.of(view);
      List<Edition> wanted =
          Objects.requireNonNullElse(view.get(Shelf.class, Shelf.KEY), Shelf.EMPTY).served();
      long news =
          Objects.requireNonNullElse(view.get(Tally.class, Tally.KEY), Tally.NOTHING).news();
      if (!wanted.equals(served)) {
        keeping(view, () -> switchTo(wanted, view));
      } else if (nextNews >= 0 && catchUp(view, news)) {
        reportBytes = builder.bytes();
        return builder.build(view.version());
      } else {
        keeping(view, () -> readReports(view, news));
      }
    }
  }

  /** Of the last run that {@link #newest} has looked at. */
  public TransitHealth health() {
    return health;
  }

  private static void keeping(MirrorView view, Runnable longRead) {
    var reading = view.keep(new CompletableFuture<Boolean>());
    try {
      longRead.run();
    } finally {
      reading.complete(true);
    }
  }

  /** False if some of the news is no longer kept. */
  private boolean catchUp(MirrorView view, long end) {
    if (end - nextNews > MOST_NEWS_BEHIND) return false;
    long[] keys = LongStream.range(nextNews, end).toArray();
    view.prefetch(News.class, keys);
    try {
      // All are fetched before any is applied, since the view may not last that long.
      List<News> all = new ArrayList<>();
      for (long key : keys) {
        News news = view.get(News.class, key);
        if (news == null) return false;
        all.add(news);
      }
      all.forEach(news -> builder.apply(news.event()));
      nextNews = end;
      return true;
    } finally {
      view.evict(News.class, keys);
    }
  }

  /** One bucket at a time, so that the mirror has hardly any to keep up to date. */
  private void readReports(MirrorView view, long news) {
    nextNews = -1;
    builder = builder.withoutReports();
    for (long bucket = 0; news > 0 && bucket < Report.BUCKETS; bucket++) {
      Iterable<Report> reports = view.at(Report.class, bucket);
      view.evict(Report.class, bucket);
      reports.forEach(it -> builder.put(it.feed(), it.entity(), it.order(), it.says()));
    }
    nextNews = news;
  }

  /** Roughly the heap that it takes. */
  public long sizeBytes() {
    return bytesOf(served) + reportBytes;
  }

  public boolean isFull() {
    return sizeBytes() > MOST_BYTES;
  }

  private static long bytesOf(List<Edition> editions) {
    return PAGE_BYTES * editions.stream().mapToLong(Edition::pages).sum();
  }

  private void switchTo(List<Edition> wanted, MirrorView view) {
    if (bytesOf(wanted) > MOST_BYTES) {
      throw new BadInputException(
          "the timetables need a heap of %,d MiB; start the service with more, as with BLACKBOARD_JAVA_OPTS=-Xmx16g"
              .formatted((bytesOf(wanted) * 4) >> 20));
    }
    Map<Edition, Timetable> next = new LinkedHashMap<>();
    for (Edition edition : wanted) {
      Timetable known = timetables.get(edition);
      next.put(edition, known != null ? known : read(edition, view));
    }
    Map<Long, Timetable> byLineage = new LinkedHashMap<>();
    next.forEach((edition, timetable) -> byLineage.put(edition.lineage(), timetable));
    builder = new LiveBuilder(new Network(byLineage));
    nextNews = -1;
    timetables = next;
    served = wanted;
  }

  private static Timetable read(Edition edition, MirrorView view) {
    long[] keys = LongStream.range(edition.id(), edition.id() + edition.pages()).toArray();
    view.prefetch(Page.class, keys);
    List<Entry> entries = new ArrayList<>();
    for (long key : keys) {
      Page page = view.get(Page.class, key);
      if (page == null) {
        throw new BadInputException(
            "part of the timetable %s was lost; load the timetables again with --replace"
                .formatted(edition.name()));
      }
      entries.addAll(page.entries());
    }
    view.evict(Page.class, keys);
    return Timetable.of(edition.name(), ZoneId.of(edition.zone()), entries);
  }

  @Override
  public void close() {
    mirror.close();
  }
}
