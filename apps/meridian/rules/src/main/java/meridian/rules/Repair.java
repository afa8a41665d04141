package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Rows;
import blackboard.api.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.rules.Annotations.Block;
import org.jspecify.annotations.Nullable;

/**
 * One task of one cell: applies all its waiting changes, redoes the rows that they touch, and tells
 * its parent what came out different. From the first change that needs another structure, it works
 * on a {@link Draft} and then builds the cell anew.
 */
final class Repair {
  private final Slot<Shape> shapeSlot;
  private final Slot<Weights> weightsSlot;
  private final CellCliques cliques;
  private final Consumer<Record> out;
  private final Room room;
  private final Shape shape;
  private final InPlace<Weights> weights;
  private final InPlace.Ints edges;
  private final boolean isHandedOver;
  private final EdgeNotes notes;
  private final Closures closures;
  private final Stated stated;
  private final Annotator annotator;

  /** The changes to children's entries, and the local ends of each edge that has changed. */
  private final List<Edit.Retimed> news = new ArrayList<>();

  private final List<int[]> changedEdges = new ArrayList<>();

  /** These follow the new boundary, since the parent vouches only for vertices that it has. */
  private final List<Edit.Lift> lifts = new ArrayList<>();

  private final Turnarounds turnarounds = new Turnarounds();
  private boolean mayUnload;
  private int addedEdges;
  private @Nullable Draft draft;
  private @Nullable Successors successors;

  /** Returns how many edges to other cells the changes have added, less those that went. */
  static int run(
      List<Change> changes,
      Slot<Shape> shape,
      Slot<Weights> weights,
      Rows<Clique> cliques,
      Slot<Annotations> annotations,
      Consumer<Record> out,
      Room room,
      boolean mayUnload) {
    // A service that has not heard of a release writes to the old map, which may even be deleted.
    // A handmade edge may lead to a cell that there never was.
    if (!weights.exists()
        && changes.stream().allMatch(it -> it.isWritten() || it.edit() instanceof Edit.Lift)) {
      return 0;
    }
    Weights outline = weights.inPlace().outline();
    if (outline.retired()) {
      return 0;
    }
    List<Change> admitted = Gates.admit(changes, outline.nextMap(), out);
    if (admitted.isEmpty()) {
      return 0;
    }
    var repair = new Repair(shape, weights, cliques, annotations, out, room);
    repair.mayUnload = mayUnload;
    repair.run(admitted);
    return repair.addedEdges;
  }

  private Repair(
      Slot<Shape> shape,
      Slot<Weights> weights,
      Rows<Clique> cliques,
      Slot<Annotations> annotations,
      Consumer<Record> out,
      Room room) {
    this.shapeSlot = shape;
    this.weightsSlot = weights;
    this.room = room;
    this.out = out;
    this.shape = shape.get();
    this.cliques = new CellCliques(this.shape.cell(), cliques, room);
    this.weights = weights.inPlace();
    this.edges = this.weights.ints(Weights::edges);
    this.isHandedOver = this.weights.outline().successors().isPresent();
    this.notes = new EdgeNotes(this.weights);
    this.closures = notes.closures;
    this.stated = notes.stated;
    this.annotator = new Annotator(annotations, this.shape);
  }

  private void run(List<Change> changes) {
    for (Change change : changes) {
      switch (change.edit()) {
        case Edit.Traffic sent -> {
          Edit.Traffic rows = sent.unpacked();
          applyRows(change, change.carried() ? Forwarding.spelledOut(rows, shape) : rows);
        }
        case Edit.Retimed sent -> {
          Edit.Retimed entries = sent.unfolded();
          cliques.retime(entries);
          news.add(entries);
        }
        case Edit.Reshaped child -> {
          draft().setChild(child.child(), child.boundary(), child.open());
          cliques.set(child.child(), child.clique());
        }
        case Edit.Lift lift -> lift(lift);
        case Edit.Members members ->
            draft()
                .setMembers(
                    members.source(),
                    Arrays.stream(members.vertices()).filter(it -> !shape.lacks(it)).toArray());
      }
    }
    boolean retimed = !news.isEmpty() || !changedEdges.isEmpty();
    Shape rebuilt = null;
    if (draft != null) {
      rebuilt = rebuild(draft);
    } else if (retimed && !shape.open() && !eliminateInPlace()) {
      tellTimes(eliminate(shape, weightsSlot.get(), cliques.whole(shape.cell()), stale()));
    } else if (!notes.storeInPlace()) {
      store(shape, weightsSlot.get());
    }
    lifts.forEach(this::tellParent);
    cliques.store();
    annotator.store(rebuilt, out);
    turnarounds.send(out);
  }

  /** They take the decoding of the whole row, which a wide cell's usual task must not pay for. */
  private Optional<Successors> successors() {
    if (isHandedOver && successors == null) {
      successors = weightsSlot.get().successors().orElseThrow();
    }
    return Optional.ofNullable(successors);
  }

  private Draft draft() {
    if (draft == null) {
      draft = Draft.of(shape, weightsSlot.get().edges());
    }
    return draft;
  }

  private void store(Shape of, Weights times) {
    weightsSlot.set(
        new Weights(
            times.cell(),
            times.edges(),
            times.up(),
            times.down(),
            List.of(),
            successors(),
            false,
            notes.toArray(shape, of)));
  }

  private void applyRows(Change change, Edit.Traffic rows) {
    Forwarding onward =
        successors().map(next -> new Forwarding(next, shape, annotator)).orElse(null);
    Stamp stamp = null;
    long incident = 0;
    for (int i = 0; i < rows.weights().length; i++) {
      long from = rows.from()[i];
      long to = rows.to()[i];
      int weight = rows.weights()[i];
      switch (weight) {
        case Edit.Traffic.STAMP -> stamp = new Stamp(from, to);
        case Edit.Traffic.EXPIRE -> expire(from, onward);
        case Edit.Traffic.INCIDENT -> incident = from;
        case Edit.Traffic.BLOCK -> {
          if (mayBeEdge(from, to)) {
            block(incident, from, to, onward);
          }
        }
        case Edit.Traffic.UNBLOCK -> unblock(incident, annotator.block(from, to), onward);
        case Edit.Traffic.UNBLOCK_ALL ->
            annotator.blocks().forEach(block -> unblock(from, block, onward));
        case Edit.Traffic.STRANDED -> {}
        default -> {
          applyRow(change, stamp, from, to, weight);
          if (onward != null) {
            onward.changed(from, to);
          }
        }
      }
    }
    if (onward != null) {
      onward.send(this::state, out);
    }
  }

  private boolean mayBeEdge(long from, long to) {
    return from != to && !shape.lacks(from) && !shape.lacks(to);
  }

  private boolean takes(Change change, long from, long to, int loaded) {
    return mayBeEdge(from, to) && (loaded >= 0 || !change.carried());
  }

  private void applyRow(Change change, @Nullable Stamp stamp, long from, long to, int weight) {
    int slot = shape.slot(from, to);
    int loaded = slot < 0 ? -1 : shape.edges().loaded()[slot];
    if (!takes(change, from, to, loaded)
        || (weight == Edit.Traffic.UNLOAD && !mayUnload)
        || (loaded >= 0 && !restamp(slot, change.feed(), stamp, weight))) {
      return;
    }
    boolean stops = change.feed() && weight == Edit.Traffic.CLOSED;
    if (loaded >= 0 && (stops || weight == loaded || weight == Edit.Traffic.RESET)) {
      stated.set(slot, weight != Edit.Traffic.RESET);
    }
    if (change.feed()) {
      setLive(from, to, weight == Edit.Traffic.SHUT ? -1 : weight);
      return;
    }
    // The row meets the edge as it would be without incidents, which then close it again.
    Block block = annotator.block(from, to);
    if (block != null && !block.closedByRow()) {
      open(from, to);
    }
    switch (weight) {
      case Edit.Traffic.OPEN -> open(from, to);
      case Edit.Traffic.CLOSED -> close(from, to);
      case Edit.Traffic.UNLOAD -> draft().unload(from, to);
      default -> {
        closures.lift(from, to);
        setEdge(from, to, weight);
      }
    }
    if (block != null) {
      closeFor(block.incidents(), from, to);
    }
  }

  /** Notes a row's times, or returns false if it is a speed that a newer one has overtaken. */
  private boolean restamp(int slot, boolean feed, @Nullable Stamp given, int weight) {
    boolean resets = weight == Edit.Traffic.RESET;
    if ((given == null && annotator.isBlank()) || !(feed || resets || weight >= 0)) {
      return true;
    }
    Stamp stamp = Objects.requireNonNullElse(given, Stamp.NONE);
    // A weight has a stamp only when it is carried over, and that says how things stand.
    boolean outright = resets || (!feed && given != null);
    if (outright || stamp.observedMillis() >= annotator.observedMillis(slot)) {
      annotator.setObserved(slot, stamp.observedMillis());
    } else if (stamp.observedMillis() != 0) {
      return false;
    }
    annotator.setEnd(slot, stamp.endSecond());
    return true;
  }

  private void expire(long second, @Nullable Forwarding onward) {
    shape.forEachEdge((slot, from, to) -> {
      long end = annotator.endSecond(slot);
      if (end != 0 && end <= second) {
        annotator.setEnd(slot, 0);
        stated.set(slot, false);
        setLive(from, to, shape.edges().loaded()[slot]);
        if (onward != null) {
          onward.changed(from, to);
        }
      }
    });
    annotator.setAlarmAgain();
  }

  private void block(long incident, long from, long to, @Nullable Forwarding onward) {
    Block block = annotator.block(from, to);
    if (block == null) {
      closeFor(List.of(incident), from, to);
    } else {
      annotator.put(block.with(incident));
    }
    if (onward != null) {
      onward.block(incident, from, to);
    }
  }

  private void closeFor(List<Long> incidents, long from, long to) {
    EdgeState edge = state(from, to);
    annotator.put(new Block(from, to, edge.closed() || edge.isShut(), incidents));
    close(from, to);
  }

  private void unblock(long incident, @Nullable Block block, @Nullable Forwarding onward) {
    if (block == null || !block.incidents().contains(incident)) {
      return;
    }
    Block rest = block.without(incident);
    annotator.put(rest);
    if (rest.incidents().isEmpty() && !block.closedByRow()) {
      open(block.from(), block.to());
    }
    if (onward != null) {
      onward.unblock(incident, block.from(), block.to());
    }
  }

  /** Sets the weight that an edge has when it is not closed. */
  private void setLive(long from, long to, int weight) {
    if (!closures.cover(from, to, weight)) {
      setEdge(from, to, weight);
    }
  }

  private void open(long from, long to) {
    EdgeState edge = state(from, to);
    closures.lift(from, to);
    setEdge(from, to, edge.isShut() ? edge.loaded() : edge.live());
  }

  private void close(long from, long to) {
    int now = weightNow(from, to);
    if (now >= 0 || shape.loaded(from, to) >= 0) {
      closures.close(from, to, now);
    }
    setEdge(from, to, Edit.Traffic.CLOSED);
  }

  private EdgeState state(long from, long to) {
    return closures.over(
        from, to, shape.loaded(from, to), weightNow(from, to), stated.has(shape.slot(from, to)));
  }

  private int weightNow(long from, long to) {
    if (draft != null) {
      return draft.weight(from, to);
    }
    int slot = shape.slot(from, to);
    return slot < 0 ? -1 : edges.get(slot);
  }

  private void setEdge(long from, long to, int weight) {
    if (draft == null) {
      int tail = shape.local(from);
      int head = shape.local(to);
      int slot = tail < 0 || head < 0 ? -1 : shape.edges().slot(tail, head);
      if (slot >= 0 && !(weight == Edit.Traffic.RESET && isAllThatJoins(slot))) {
        int next = weight == Edit.Traffic.RESET ? shape.edges().loaded()[slot] : weight;
        int before = edges.get(slot);
        if (before != next) {
          noteFlip(from, to, before, next);
          edges.set(slot, next);
          changedEdges.add(new int[] {tail, head});
        }
        return;
      }
      if (slot < 0 && weight < 0) {
        return;
      }
    }
    long far = Names.home(from) == shape.cell() ? to : from;
    int before = draft().weight(from, to);
    int added = draft().set(from, to, weight);
    noteFlip(from, to, before, draft().weight(from, to));
    if (added != 0 && Names.home(far) != shape.cell()) {
      addedEdges += added;
      var lift = new Edit.Lift(far, shape.cell());
      out.accept(new Change(Names.home(far), added > 0 ? lift : lift.undone()));
    }
  }

  private void noteFlip(long from, long to, int before, int after) {
    if ((before < 0) != (after < 0) && shape.loaded(from, to) >= 0) {
      turnarounds.note(from, to, shape.loaded(from, to), after < 0);
    }
  }

  /** Whether traffic has added an edge, and there is none the other way. */
  private boolean isAllThatJoins(int slot) {
    int[] loaded = shape.edges().loaded();
    return loaded[slot] < 0 && loaded[slot ^ 1] < 0 && edges.get(slot ^ 1) < 0;
  }

  private interface Pairs {
    void accept(int from, int to);
  }

  private interface Shifted {
    void accept(int child, long[] shifts);
  }

  /** Lists the local ends of each edge and each child's entry that has changed, unless shifted. */
  private void listChanges(Pairs pairs, Shifted shifted) {
    changedEdges.forEach(ends -> pairs.accept(ends[0], ends[1]));
    Shape.Children children = shape.children();
    int[] vertices = children.vertices();
    for (Edit.Retimed change : news) {
      int child = children.indexOf(change.child());
      int first = children.start()[child];
      int columns = children.real()[child];
      if (change.hasShifts()) {
        shifted.accept(child, change.entries());
        continue;
      }
      int row = 0;
      for (int entry : new Marks(change.entries()).indexes()) {
        while (entry >= (row + 1) * columns) {
          row++;
        }
        pairs.accept(vertices[first + row], vertices[first + entry - row * columns]);
      }
    }
  }

  private void listShifts(int child, long[] shifts, Pairs pairs) {
    int[] vertices = shape.children().vertices();
    int first = shape.children().start()[child];
    int columns = shape.children().real()[child];
    int row = 0;
    for (long shift : shifts) {
      for (int entry = Shifts.first(shift), end = Shifts.end(shift); entry != end; entry++) {
        while (entry >= (row + 1) * columns) {
          row++;
        }
        pairs.accept(vertices[first + row], vertices[first + entry - row * columns]);
      }
    }
  }

  private boolean[] stale() {
    boolean[] stale = new boolean[shape.vertices().length];
    Pairs mark = (from, to) -> stale[Math.min(from, to)] = true;
    listChanges(mark, (child, shifts) -> listShifts(child, shifts, mark));
    return stale;
  }

  private void lift(Edit.Lift lift) {
    long vertex = lift.vertex();
    if (shape.lacks(vertex) || lift.keeper() == shape.cell()) {
      return;
    }
    // Only a handmade row can join two maps, and the root must still own the vertex.
    if (!shape.site().spans(lift.keeper()) && shape.site().parent() != Names.NO_CELL) {
      draft().lift(lift);
      lifts.add(lift);
    } else if (!lift.undoes() && Names.home(vertex) != shape.cell()) {
      draft().vouch(vertex);
    }
  }

  private Shape rebuild(Draft changed) {
    Draft.Built built = changed.build();
    Shape next = built.shape();
    shapeSlot.set(next);
    boolean sameOutside =
        next.open() == shape.open() && Arrays.equals(next.boundary(), shape.boundary());
    Times clique = sameOutside ? cliques.whole(shape.cell()) : Cell.blankClique(next);
    if (next.open()) {
      store(next, built.weights());
    } else {
      Worksheet sheet = eliminate(next, built.weights(), clique, Cell.allStale(next));
      clique = sheet.clique;
      if (sameOutside) {
        tellTimes(sheet);
      }
    }
    if (!sameOutside) {
      cliques.set(shape.cell(), clique);
      tellParent(new Edit.Reshaped(shape.cell(), next.boundary(), next.open(), clique));
    }
    return next;
  }

  /** Returns false, having stored nothing, if a time is too long for an int. */
  private boolean eliminateInPlace() {
    InPlace.Ints up = weights.ints(row -> row.up().narrow());
    InPlace.Ints down = weights.ints(row -> row.down().narrow());
    InPlace.Ints clique = cliques.narrow(shape.cell());
    if (up.length() + down.length() < 2 * shape.arcCount()
        || clique.length() < shape.cliqueSize()) {
      return false;
    }
    if (repairWide(up, down, clique)) {
      return true;
    }
    var sheet =
        new Worksheet(
            shape,
            room.copy(edges),
            Times.of(room.copy(up)),
            Times.of(room.copy(down)),
            Times.of(room.copy(clique)),
            child -> cliques.toRead(shape.children().cells()[child]));
    sheet.eliminate(stale(), room);
    if (!sheet.isNarrow()) {
      return false;
    }
    sheet.changedUp.copy(sheet.up.narrow(), up);
    sheet.changedDown.copy(sheet.down.narrow(), down);
    sheet.changedEntries.copy(sheet.clique.narrow(), clique);
    if (sheet.changedEntries.count() > 0) {
      tellParent(sheet.news());
    }
    return true;
  }

  /** Returns false, having stored nothing, unless the cell is wide and its times are short. */
  private boolean repairWide(InPlace.Ints up, InPlace.Ints down, InPlace.Ints clique) {
    long changedEntries = 0;
    for (Edit.Retimed change : news) {
      changedEntries += change.count();
    }
    if (!WideRepair.suits(shape, changedEntries) || cliques.anyReplaced()) {
      return false;
    }
    Shape.Children children = shape.children();
    List<InPlace.Ints> below = new ArrayList<>();
    for (int c = 0; c < children.cells().length; c++) {
      below.add(cliques.narrow(children.cells()[c]));
      if (below.getLast().length() < children.size(c) * children.real()[c]) {
        return false;
      }
    }
    var wide = new WideRepair(shape, new WideRepair.Stored(edges, up, down, clique, below), room);
    listChanges(wide::doubt, wide::doubt);
    Optional<Edit.Retimed> entries = wide.run();
    entries.filter(some -> some.entries().length > 0).ifPresent(this::tellParent);
    return entries.isPresent();
  }

  private Worksheet eliminate(Shape of, Weights before, Times clique, boolean[] staleRows) {
    long[] children = of.children().cells();
    var sheet = new Worksheet(of, before, clique, child -> cliques.toRead(children[child]));
    sheet.eliminate(staleRows, room);
    store(of, sheet.weights());
    return sheet;
  }

  private void tellTimes(Worksheet sheet) {
    if (sheet.changedEntries.count() > 0) {
      cliques.set(shape.cell(), sheet.clique);
      tellParent(sheet.news());
    }
  }

  private void tellParent(Edit edit) {
    if (shape.site().parent() != Names.NO_CELL) {
      out.accept(new Change(shape.site().parent(), edit));
    }
  }
}
