package meridian.index.region;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.index.Tables;
import meridian.index.position.Box;
import meridian.rules.Catalog;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/**
 * One map's cells, shared out among regions. Cell numbers run across the map and are spread as its
 * vertices are, so a region is an equal span of them, rounded to whole subtrees. The cells above
 * those are the <em>top</em>: the few that span a border. It depends on nothing that traffic
 * changes, so every service works out the same.
 */
public final class RegionPlan {
  /** The owner of a cell of the top. */
  public static final int EVERYONE = -1;

  /** A subtree across a border goes to one side once it is so small a part of a region. */
  private static final int FINEST_PART = 32;

  /** The cells whose numbers run from {@code firstNumber} to that of {@code root}. */
  public record Subtree(long root, long parent, int firstNumber, int region, Optional<Box> box) {}

  /** A cell of the top. Its site is kept here so that its shape need not be. */
  private record TopCell(Shape.Site site, int[] regions) {}

  private final List<Subtree> subtrees = new ArrayList<>();
  private final LongObjectHashMap<TopCell> top = new LongObjectHashMap<>();
  private final long[] roots;
  private final int regions;
  private final int firstNumber;
  private final long span;

  RegionPlan(Tables tables, Catalog catalog, int regions) {
    this.regions = regions;
    firstNumber = catalog.firstCell();
    span = Names.number(catalog.root()) - firstNumber + 1L;
    split(tables, catalog.root(), firstNumber);
    roots = subtrees.stream().mapToLong(Subtree::root).toArray();
  }

  private void split(Tables tables, long cell, int first) {
    Shape.Children children = tables.shape(cell).children();
    int[] boxes = tables.places(cell).boxes();
    int from = first;
    for (int i = 0; i < children.cells().length; i++) {
      long child = children.cells()[i];
      int to = Names.number(child);
      boolean small = (to - from + 1L) * FINEST_PART * regions <= span || Names.level(child) == 0;
      if (small || regionOf(from) == regionOf(to)) {
        Optional<Box> box = boxes.length == 0 ? Optional.empty() : Optional.of(Box.at(boxes, i));
        subtrees.add(new Subtree(child, cell, from, regionOf((from + to) / 2), box));
      } else {
        int before = subtrees.size();
        split(tables, child, from);
        int[] under = subtrees.stream().skip(before).mapToInt(Subtree::region).distinct().toArray();
        top.put(child, new TopCell(tables.shape(child).site(), under));
      }
      from = to + 1;
    }
  }

  private int regionOf(int number) {
    return (int) ((number - firstNumber) * (long) regions / span);
  }

  public List<Subtree> subtrees() {
    return subtrees;
  }

  /** Null for a cell of the top, or of another map. */
  @Nullable Subtree subtreeOf(long cell) {
    int found = Arrays.binarySearch(roots, cell);
    int index = found >= 0 ? found : -found - 1;
    return index < roots.length && Names.number(cell) >= subtrees.get(index).firstNumber
        ? subtrees.get(index)
        : null;
  }

  /** The regions under a cell of the top. It is null for the root, and for any other cell. */
  int @Nullable [] regionsUnder(long cell) {
    TopCell found = top.get(cell);
    return found == null ? null : found.regions;
  }

  /** The cells of the top, but for the root. */
  long[] topCells() {
    return top.keys().toArray();
  }

  /** Where one of the {@link #topCells} stands in the tree. */
  Shape.Site siteOf(long cell) {
    return top.get(cell).site;
  }

  int ownerOf(long cell) {
    Subtree subtree = subtreeOf(cell);
    return subtree == null ? EVERYONE : subtree.region;
  }

  /** A good guess, since the boxes of neighbours overlap: the owner of the one it is deepest in. */
  int ownerAt(int longitude, int latitude) {
    int owner = EVERYONE;
    long deepest = Long.MIN_VALUE;
    for (Subtree subtree : subtrees) {
      Box box = subtree.box.orElse(Box.EMPTY);
      long across = Math.min((long) longitude - box.west(), (long) box.east() - longitude);
      long along = Math.min((long) latitude - box.south(), (long) box.north() - latitude);
      if (!box.equals(Box.EMPTY) && Math.min(across, along) > deepest) {
        deepest = Math.min(across, along);
        owner = subtree.region;
      }
    }
    return owner;
  }

  /** The box around a region's vertices, if they have coordinates. */
  public Optional<Box> bounds(int region) {
    return subtrees.stream()
        .filter(subtree -> subtree.region == region)
        .flatMap(subtree -> subtree.box.stream())
        .reduce(Box::union)
        .filter(box -> !box.equals(Box.EMPTY));
  }
}
