package meridian.index.region;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.region.RegionPlan.Subtree;
import meridian.rules.Catalog;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/**
 * The other regions, as one request of a regional service sees them at one run. Whatever their
 * services do not answer is worked out here from fetched rows, so the answer is the same.
 */
public final class Far {
  /** Where a climb from another region's vertex comes into the top, and with which labels. */
  public record Entrance(Shape parent, int child, long[] labels) {}

  /**
   * The climb from another region's vertex, as far as that region's service does it. The service is
   * asked at most once.
   */
  public final class Start {
    private final long vertex;
    private final long child;
    private final Shape parent;
    private @Nullable Supplier<Errand.Finding> labels;

    private Start(long vertex, long child, Shape parent) {
      this.vertex = vertex;
      this.child = child;
      this.parent = parent;
    }

    /** The cell of the top in which the climb goes on here. */
    public long cell() {
      return parent.cell();
    }

    /** Asks for the labels, and does not wait for them. */
    public void request() {
      if (labels == null) {
        labels = send(Names.home(vertex), new Errand.Ascent(vertex, child));
      }
    }

    public Entrance await() {
      request();
      var found = (Errand.Labels) Objects.requireNonNull(labels).get();
      return new Entrance(parent, parent.children().indexOf(child), found.times());
    }
  }

  private final Territory territory;
  private final Tables tables;
  private final Catalog catalog;
  private final RegionPlan plan;
  private final long run;
  private final boolean mayWait;
  private final Runnable beforeWaiting;

  public Far(
      Territory territory,
      Tables tables,
      Catalog catalog,
      long run,
      boolean mayWait,
      Runnable beforeWaiting) {
    this.territory = territory;
    this.tables = tables;
    this.catalog = catalog;
    this.plan = territory.plan(tables, catalog);
    this.run = run;
    this.mayWait = mayWait;
    this.beforeWaiting = beforeWaiting;
  }

  public RegionPlan plan() {
    return plan;
  }

  public Directory directory() {
    return territory.directory(tables, catalog);
  }

  /** Whether a region is another's than this service's. */
  public boolean isForeign(int owner) {
    return owner != RegionPlan.EVERYONE && owner != territory.region;
  }

  /** A region that holds a vertex's cell, or {@link RegionPlan#EVERYONE} for an unknown vertex. */
  public int ownerOf(long id) {
    long vertex = new Nodes(tables, catalog).find(id);
    return vertex < 0 ? RegionPlan.EVERYONE : territory.holderOf(plan, Names.home(vertex));
  }

  public int ownerAt(int longitude, int latitude) {
    return plan.ownerAt(longitude, latitude);
  }

  public boolean mayWait() {
    return mayWait;
  }

  /** Leaves a thread that must not wait, to start the request again on one that may. */
  public void beforeWaiting() {
    beforeWaiting.run();
  }

  /** Whether a cell is of this region, or above it. */
  public boolean isHeld(long cell) {
    return !isForeign(territory.holderOf(plan, cell));
  }

  public boolean isOfTop(long cell) {
    return plan.subtreeOf(cell) == null;
  }

  /** Whether only other regions hold a cell, and one's service is there to ask. */
  public boolean isServed(long cell) {
    return hasService(territory.holderOf(plan, cell));
  }

  /** Whether a region is another's, whose service is there to ask. */
  public boolean hasService(int owner) {
    return isForeign(owner) && territory.neighbours.isServed(owner);
  }

  /** One of this region's subtrees, if it has any. */
  public Optional<Long> anyOwnSubtree(RandomGenerator random) {
    List<Subtree> own =
        plan.subtrees().stream().filter(each -> each.region() == territory.region).toList();
    return own.isEmpty()
        ? Optional.empty()
        : Optional.of(own.get(random.nextInt(own.size())).root());
  }

  /**
   * The start of a route, or null unless another region's service is to climb from it. That service
   * climbs through all the closed cells that are neither held here nor above the route's end. The
   * ends meet only higher up, so all that matters of those cells is the last one's boundary.
   */
  public @Nullable Start start(long from, long toCell) {
    long home = Names.home(from);
    if (!isServed(home)) {
      return null;
    }
    Subtree subtree = plan.subtreeOf(home);
    if (subtree == null
        ? plan.siteOf(home).spans(toCell)
        : subtree.equals(plan.subtreeOf(toCell))) {
      return null;
    }
    return subtree == null
        ? highestStart(from, home, plan.siteOf(home).parent(), toCell)
        : highestStart(from, subtree.root(), subtree.parent(), toCell);
  }

  /** The cells below a closed one are closed, so it reads no foreign shape unless some are open. */
  private @Nullable Start highestStart(long from, long child, long parent, long toCell) {
    if (!isHeld(parent) && !plan.siteOf(parent).spans(toCell)) {
      Start higher = highestStart(from, parent, plan.siteOf(parent).parent(), toCell);
      if (higher != null) {
        return higher;
      }
    }
    Shape shape = tables.shape(parent);
    Shape.Children children = shape.children();
    return children.open()[children.indexOf(child)] ? null : new Start(from, child, shape);
  }

  public Errand.Finding ask(long cell, Errand errand) {
    return send(cell, errand).get();
  }

  /** Sends an errand to a service that holds a cell. The result waits for the finding. */
  public Supplier<Errand.Finding> send(long cell, Errand errand) {
    beforeWaiting();
    var found = territory.neighbours.ask(territory.holderOf(plan, cell), run, errand);
    // Under a cell of the top there are other regions to ask, but within a region there are none.
    return () ->
        await(found).orElseGet(() -> Errands.run(errand, tables, isOfTop(cell) ? this : null));
  }

  /** Waits for another service's answer. It is empty if the work is left to this one. */
  public <T> Optional<T> await(CompletableFuture<Optional<T>> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RunMissed && !tables.mayBeginAgain()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Has the other regions judge their rows, all at once. The rest are left null. */
  public Errand.@Nullable Verdict[] judge(
      int rows, IntToLongFunction from, IntToLongFunction to, boolean measured) {
    var nodes = new Nodes(tables, catalog);
    Map<Integer, IntArrayList> byRegion = new TreeMap<>();
    for (int i = 0; i < rows; i++) {
      long tail = nodes.find(from.applyAsLong(i));
      long head = nodes.find(to.applyAsLong(i));
      if (tail >= 0 && head >= 0 && isServed(Names.entry(tail, head))) {
        int owner = territory.holderOf(plan, Names.entry(tail, head));
        byRegion.computeIfAbsent(owner, _ -> new IntArrayList()).add(i);
        beforeWaiting();
      }
    }
    var verdicts = new Errand.@Nullable Verdict[rows];
    byRegion.entrySet().stream()
        .map(each -> {
          int[] numbers = each.getValue().toArray();
          long[] tails = Arrays.stream(numbers).mapToLong(from).toArray();
          long[] heads = Arrays.stream(numbers).mapToLong(to).toArray();
          var errand = new Errand.Judgement(catalog.map(), tails, heads, measured);
          return territory
              .neighbours
              .ask(each.getKey(), Territory.ANY_RUN, errand)
              .thenAccept(found ->
                  found.ifPresent(all -> spread((Errand.Verdicts) all, numbers, verdicts)));
        })
        .toList()
        .forEach(CompletableFuture::join);
    return verdicts;
  }

  private static void spread(Errand.Verdicts found, int[] numbers, Errand.@Nullable Verdict[] all) {
    for (int i = 0; i < numbers.length; i++) {
      all[numbers[i]] = found.rows().get(i);
    }
  }
}
