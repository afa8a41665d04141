package meridian.rules;

import blackboard.api.Rows;
import blackboard.api.Slot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One task of one cell: applies all its waiting changes, redoes the rows that they touch, and tells
 * its parent what came out different. From the first change that needs another structure, it works
 * on a {@link Draft} and then builds the cell anew.
 */
final class Repair {
  private final Slot<Shape> shapeSlot;
  private final Slot<Weights> weightsSlot;
  private final Rows<Clique> cliqueRows;
  private final Consumer<Change> out;
  private final Shape shape;
  private final Weights weights;
  private final boolean[] stale;
  private final Map<Long, Times> changedCliques = new TreeMap<>();
  private final Closures closures;
  private boolean retimed;
  private int addedEdges;
  private @Nullable Draft draft;

  /** Returns how many edges to other cells the changes have added. */
  static int run(
      List<Change> changes,
      Slot<Shape> shape,
      Slot<Weights> weights,
      Rows<Clique> cliques,
      Consumer<Change> out) {
    // A service that has not heard of a release writes to the old map, which may even be deleted.
    if (weights.exists() ? weights.get().retired() : changes.stream().allMatch(Repair::isWritten)) {
      return 0;
    }
    var repair = new Repair(shape, weights, cliques, out);
    repair.run(changes);
    return repair.addedEdges;
  }

  private static boolean isWritten(Change change) {
    return change.edit() instanceof Edit.Traffic || change.edit() instanceof Edit.Members;
  }

  private Repair(
      Slot<Shape> shape, Slot<Weights> weights, Rows<Clique> cliques, Consumer<Change> out) {
    this.shapeSlot = shape;
    this.weightsSlot = weights;
    this.cliqueRows = cliques;
    this.out = out;
    this.shape = shape.get();
    this.weights = weights.get();
    this.stale = new boolean[this.shape.vertices().length];
    this.closures = new Closures(this.weights.closures());
  }

  private void run(List<Change> changes) {
    for (Change change : changes) {
      switch (change.edit()) {
        case Edit.Traffic rows -> {
          for (int i = 0; i < rows.weights().length; i++) {
            applyRow(change, rows.from()[i], rows.to()[i], rows.weights()[i]);
          }
          weights.successors().ifPresent(next -> Forwarding.rows(next, rows, change.feed(), out));
        }
        case Edit.Retimed entries -> retime(entries);
        case Edit.Reshaped child -> {
          draft().setChild(child.child(), child.boundary(), child.open());
          changedCliques.put(child.child(), child.clique());
        }
        case Edit.Lift lift -> lift(lift);
        case Edit.Members members -> draft().setMembers(members.source(), members.vertices());
      }
    }
    if (draft != null) {
      rebuild(draft);
    } else if (retimed && !shape.open()) {
      tellTimes(eliminate(shape, weights, clique(shape.cell()), stale));
    } else if (retimed || closures.changed()) {
      store(weights);
    }
    changedCliques.forEach((of, times) -> cliqueRows.put(new Clique(shape.cell(), of, times)));
  }

  private Draft draft() {
    if (draft == null) {
      draft = Draft.of(shape, weights.edges());
    }
    return draft;
  }

  private void store(Weights times) {
    List<Closure> closed = closures.changed() ? closures.toList() : weights.closures();
    weightsSlot.set(
        new Weights(
            times.cell(),
            times.edges(),
            times.up(),
            times.down(),
            closed,
            weights.successors(),
            false));
  }

  private void applyRow(Change change, long from, long to, int weight) {
    if (from == to || (change.carried() && shape.loaded(from, to) < 0)) {
      return;
    }
    if (change.feed()) {
      if (!closures.cover(from, to, weight)) {
        setEdge(from, to, weight);
      }
    } else if (weight == Edit.Traffic.OPEN) {
      setEdge(from, to, closures.lift(from, to, weightNow(from, to)));
    } else if (weight == Edit.Traffic.CLOSED) {
      int now = weightNow(from, to);
      if (now >= 0 || shape.loaded(from, to) >= 0) {
        closures.close(from, to, now);
      }
      setEdge(from, to, weight);
    } else {
      closures.lift(from, to, weight);
      setEdge(from, to, weight);
    }
  }

  private int weightNow(long from, long to) {
    if (draft != null) {
      return draft.weight(from, to);
    }
    int slot = shape.slot(from, to);
    return slot < 0 ? -1 : weights.edges()[slot];
  }

  private void setEdge(long from, long to, int weight) {
    if (draft == null) {
      int tail = shape.local(from);
      int head = shape.local(to);
      int slot = tail < 0 || head < 0 ? -1 : shape.edges().slot(tail, head);
      if (slot >= 0) {
        int next = weight == Edit.Traffic.RESET ? shape.edges().loaded()[slot] : weight;
        if (weights.edges()[slot] != next) {
          weights.edges()[slot] = next;
          stale[Math.min(tail, head)] = true;
          retimed = true;
        }
      }
      if (slot >= 0 || weight < 0) {
        return;
      }
    }
    long far = Names.home(from) == shape.cell() ? to : from;
    if (draft().set(from, to, weight) && Names.home(far) != shape.cell()) {
      addedEdges++;
      out.accept(new Change(Names.home(far), new Edit.Lift(far, shape.cell())));
    }
  }

  private void retime(Edit.Retimed change) {
    Times clique = clique(change.child());
    Shape.Children children = shape.children();
    int child = children.indexOf(change.child());
    int first = children.start()[child];
    int columns = children.real()[child];
    BitSet entries = BitSet.valueOf(change.entries());
    for (int i = 0, entry = entries.nextSetBit(0);
        entry >= 0;
        entry = entries.nextSetBit(entry + 1)) {
      clique = clique.with(entry, change.times().get(i++));
      if (draft == null) {
        int from = children.vertices()[first + entry / columns];
        int to = children.vertices()[first + entry % columns];
        stale[Math.min(from, to)] = true;
      }
    }
    changedCliques.put(change.child(), clique);
    retimed = true;
  }

  private void lift(Edit.Lift lift) {
    if (shape.site().spans(lift.toward())) {
      return;
    }
    if (Arrays.binarySearch(shape.lifted(), lift.vertex()) < 0) {
      draft().lift(lift.vertex());
    }
    tellParent(lift);
  }

  private void rebuild(Draft changed) {
    Draft.Built built = changed.build();
    Shape next = built.shape();
    shapeSlot.set(next);
    boolean sameOutside =
        next.open() == shape.open() && Arrays.equals(next.boundary(), shape.boundary());
    Times clique = sameOutside ? clique(shape.cell()) : Cell.blankClique(next);
    if (next.open()) {
      store(built.weights());
    } else {
      Elimination elimination = eliminate(next, built.weights(), clique, Cell.allStale(next));
      clique = elimination.clique();
      if (sameOutside) {
        tellTimes(elimination);
      }
    }
    if (!sameOutside) {
      changedCliques.put(shape.cell(), clique);
      tellParent(new Edit.Reshaped(shape.cell(), next.boundary(), next.open(), clique));
    }
  }

  private Elimination eliminate(Shape of, Weights before, Times clique, boolean[] staleRows) {
    long[] children = of.children().cells();
    @Nullable Times[] read = new Times[children.length];
    Elimination elimination =
        new Elimination(
            of,
            before,
            clique,
            child -> {
              Times times = read[child];
              if (times == null) {
                times = clique(children[child]);
                read[child] = times;
              }
              return times;
            },
            staleRows);
    elimination.run();
    store(elimination.weights());
    return elimination;
  }

  private void tellTimes(Elimination elimination) {
    BitSet entries = elimination.changedEntries();
    if (entries.isEmpty()) {
      return;
    }
    Times clique = elimination.clique();
    Times times = Times.never(entries.cardinality());
    for (int i = 0, entry = entries.nextSetBit(0);
        entry >= 0;
        entry = entries.nextSetBit(entry + 1)) {
      times = times.with(i++, clique.get(entry));
    }
    changedCliques.put(shape.cell(), clique);
    tellParent(new Edit.Retimed(shape.cell(), entries.toLongArray(), times));
  }

  private Times clique(long of) {
    Times changed = changedCliques.get(of);
    return changed != null ? changed : cliqueRows.find(of).orElseThrow().times();
  }

  private void tellParent(Edit edit) {
    if (shape.site().parent() != Names.NO_CELL) {
      out.accept(new Change(shape.site().parent(), edit));
    }
  }
}
