package meridian.index.region;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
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

  /** The region of a vertex, or {@link RegionPlan#EVERYONE}, as also for an unknown one. */
  public int ownerOf(long id) {
    long vertex = new Nodes(tables, catalog).find(id);
    return vertex < 0 ? RegionPlan.EVERYONE : plan.ownerOf(Names.home(vertex));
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

  /** Whether a cell is of this region or of the top. */
  public boolean isHeld(long cell) {
    return !isForeign(plan.ownerOf(cell));
  }

  /** Whether a cell is of another region, whose service is there to ask. */
  public boolean isServed(long cell) {
    return !isHeld(cell) && territory.neighbours.isServed(plan.ownerOf(cell));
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
   * Whether a route may start with {@link #enter}. Its ends then meet only in the top, so all that
   * matters of the first one's subtree is the labels on its boundary.
   */
  public boolean mayEnter(long from, long toCell) {
    Subtree subtree = plan.subtreeOf(Names.home(from));
    if (subtree == null || !isServed(subtree.root()) || subtree.equals(plan.subtreeOf(toCell))) {
      return false;
    }
    Shape.Children children = tables.shape(subtree.parent()).children();
    return !children.open()[children.indexOf(subtree.root())];
  }

  /** The cell of the top in which a climb from another region's vertex begins. */
  public long entranceCell(long vertex) {
    return subtree(vertex).parent();
  }

  public Entrance enter(long vertex) {
    Subtree subtree = subtree(vertex);
    Shape parent = tables.shape(subtree.parent());
    var labels = (Errand.Labels) ask(subtree.root(), new Errand.Ascent(vertex, subtree.root()));
    return new Entrance(parent, parent.children().indexOf(subtree.root()), labels.times());
  }

  private Subtree subtree(long vertex) {
    return Optional.ofNullable(plan.subtreeOf(Names.home(vertex))).orElseThrow();
  }

  public Errand.Finding ask(long cell, Errand errand) {
    beforeWaiting();
    return territory
        .neighbours
        .ask(plan.ownerOf(cell), run, errand)
        .join()
        .orElseGet(() -> Errands.run(errand, tables));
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
        int owner = plan.ownerOf(Names.entry(tail, head));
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
