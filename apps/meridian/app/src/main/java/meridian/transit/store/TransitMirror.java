package meridian.transit.store;

import blackboard.api.View;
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
import meridian.rules.transit.Page;
import meridian.rules.transit.Report;
import meridian.rules.transit.Shelf;
import meridian.transit.Timetable;
import meridian.transit.network.Live;
import meridian.transit.network.LiveBuilder;
import meridian.transit.network.Network;

/** Keeps a space's timetables and reports in memory, and gives each run in a searchable form. */
public final class TransitMirror implements AutoCloseable {
  private static final long[] BUCKETS = LongStream.range(0, Report.BUCKETS).toArray();

  /** The road's cache takes two fifths of the heap. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() * 3 / 10;

  /** What a page and a report take here, beside the mirror's own rows. */
  private static final long PAGE_BYTES = 600 << 10;

  private static final long REPORT_BYTES = 300;

  public final Space space;
  public final Mirror mirror;
  private Map<Edition, Timetable> timetables = Map.of();
  private volatile List<Edition> served = List.of();
  private volatile int reportCount;
  private LiveBuilder builder = new LiveBuilder(new Network(Map.of()));

  public TransitMirror(Blackboard cluster, SpaceInfo spec) {
    space = TransitSpace.open(cluster, spec);
    // Every search may need any report, so nothing is ever evicted.
    mirror = space.mirror(Long.MAX_VALUE / 8, List.of(Shelf.class, Page.class, Report.class));
    mirror.releaseViewsAfter(Duration.ofSeconds(1));
  }

  /** The newest run that the mirror has. One thread calls this, and it may wait for the cluster. */
  public Live newest() {
    while (true) {
      MirrorView view = mirror.latest();
      view.prefetch(Report.class, BUCKETS);
      List<Edition> wanted =
          Objects.requireNonNullElse(view.get(Shelf.class, Shelf.KEY), Shelf.EMPTY).served();
      if (wanted.equals(served)) return live(view);
      switchTo(wanted, view);
    }
  }

  private Live live(MirrorView view) {
    // A read may fail, which must not leave the builder between two runs.
    List<View<Report>> buckets = new ArrayList<>();
    for (long bucket : BUCKETS) buckets.add(view.at(Report.class, bucket));
    for (int bucket = 0; bucket < buckets.size(); bucket++)
      builder.see(bucket, buckets.get(bucket));
    Live live = builder.build(view.version());
    reportCount = live.reportCount;
    return live;
  }

  /** Roughly the heap that it takes. */
  public long sizeBytes() {
    return bytesOf(served) + mirror.sizeBytes() + REPORT_BYTES * reportCount;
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
    var reading = view.keep(new CompletableFuture<Boolean>());
    try {
      for (Edition edition : wanted) {
        Timetable known = timetables.get(edition);
        next.put(edition, known != null ? known : read(edition, view));
      }
    } finally {
      reading.complete(true);
    }
    Map<Long, Timetable> byLineage = new LinkedHashMap<>();
    next.forEach((edition, timetable) -> byLineage.put(edition.lineage(), timetable));
    builder = new LiveBuilder(new Network(byLineage));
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
