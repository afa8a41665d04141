package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * The rules that replace one map by another in the same space.
 *
 * <p>While the next map is being built, each served cell passes its traffic on to it. The switch
 * comes in the last stage of a joint run, when all that run's traffic has arrived and been
 * repaired. It changes the catalog and closes the {@link Gates} before the run ends, so a write in
 * the old names counts in full if its run is at most that one, and not at all otherwise. Until then
 * nothing that lookups read has changed, and a loader that dies leaves only tuples that a timer
 * deletes.
 */
public final class Releasing {
  /** Above the stage of every cell's repair. */
  static final int LAST_STAGE = Names.MAX_LEVEL;

  private static final Duration LOADERS_SILENCE = Duration.ofMinutes(3);

  /** Longer than an idempotency key lasts. */
  private static final Duration RETIREMENT = Duration.ofMinutes(11);

  /** A timer fires in a later run than the one that set it. */
  private static final Duration NEXT_RUN = Duration.ofMillis(1);

  /** A step that waits for its time. */
  public record Later(Steer.Step step) {}

  /**
   * There while a map is being built, whose cells may be in earlier tiers than the old ones.
   *
   * @param stays whether it outlasts the building, since the served map knows nothing of tiers
   */
  public record Building(long key, boolean stays) {}

  /**
   * A duty for every cell of a map, from one part of its roster on.
   *
   * @param keepsRoster whether a deletion will be repeated, for tuples that are still coming
   * @param clears whether this is a deletion's first pass, of the cells alone, which makes room for
   *     the rest
   * @param giver for that pass, the map that may be sending traffic to this one, if any
   */
  public record Sweep(
      long map, long part, Chore.Duty duty, boolean keepsRoster, boolean clears, long giver) {
    private static final long NO_GIVER = -1;

    static Sweep of(long map, Chore.Duty duty) {
      return new Sweep(map, 0, duty, false, false, NO_GIVER);
    }

    static Sweep deleting(long map, boolean keepsRoster, long giver) {
      return new Sweep(map, 0, new Chore.Delete(), keepsRoster, true, giver);
    }

    Sweep from(long firstPart) {
      return new Sweep(map, firstPart, duty, keepsRoster, clears, giver);
    }

    Sweep secondPass() {
      return new Sweep(map, 0, duty, keepsRoster, false, NO_GIVER);
    }
  }

  /**
   * Deletes the first of some cells and passes the others on, which takes no room.
   *
   * @param cells in the order of their keys, so that it never goes to an earlier tier
   */
  public record Clearing(long[] cells) {}

  /**
   * The second half of a {@link Clearing}'s work on one cell, since a rule has at most four inputs.
   */
  public record StreetClearing(long[] cells) {}

  /** The tables and the bags that hold a map. */
  record Index(
      Table<Long, Shape> shapes,
      Table<Long, Weights> weights,
      Table<Long, Clique> cliques,
      Table<Long, Places> places,
      Table<Long, Annotations> annotations,
      CellMail mail,
      Table<Long, Standing> origins,
      Table<Long, Catalog> catalogs,
      Table<Long, IdPage> pages,
      Bag<Long, AddedEdges.Recount> recounts) {}

  final Bag<Long, Define.Done> redefinitions;
  private final Bag<Long, Steer> steps;
  final Table<Long, Building> building;
  final Bag<Long, NextBlocks.BlocksDue> dueBlocks;
  private final Index index;
  private final Table<Long, Releases> releases;
  private final Table<Long, Roster> rosters;
  private final Table<Long, Unreported> unreported;
  private final Bag<Long, Later> timers;
  private final Bag<Long, Switch> switches;
  private final Bag<Long, Sweep> sweeps;
  private final Bag<Long, Chore> chores;
  private final Bag<Long, Erase> erasures;
  private final Bag<Long, Erase.PageErasure> pageErasures;
  private final Bag<Long, Clearing> clearings;
  private final Bag<Long, StreetClearing> streetClearings;
  private final Table<Long, Overlap> overlaps;
  private final Bag<Long, Flush> flushes;
  private final Bag<Long, Flush.FlushDue> dueFlushes;
  private final Bag<Long, Flush.SwitchDue> dueSwitches;
  private final Gates gates;
  private final Dismantler dismantler;

  /** Only a loader writes these two, and no rule does more than delete them. */
  private final Table<Long, Streets> streets;

  private final Table<Long, WayPage> wayPages;

  Releasing(Rules rules, Meridian.Placing placing, Index index) {
    Keys<Long> cells = placing.cells();
    Keys<Long> numbers = placing.numbers();
    this.index = index;
    releases = rules.table(Releases.class, numbers, Releases::key);
    building = rules.table(Building.class, numbers, Building::key);
    rosters = rules.table(Roster.class, placing.maps(), Roster::map, Roster::part);
    steps = rules.bag(Steer.class, numbers, _ -> Catalog.KEY);
    redefinitions = rules.bag(Define.Done.class, numbers, _ -> Catalog.KEY);
    timers = rules.bag(Later.class, numbers, _ -> Catalog.KEY);
    switches = rules.bag(Switch.class, numbers, _ -> Catalog.KEY);
    sweeps = rules.bag(Sweep.class, placing.maps(), Sweep::map);
    chores = rules.bag(Chore.class, cells, chore -> Names.key(chore.cell()));
    erasures = rules.bag(Erase.class, numbers, Erase::key);
    unreported = rules.table(Unreported.class, numbers, _ -> Catalog.KEY, Unreported::map);
    clearings = rules.bag(Clearing.class, cells, clearing -> Names.key(clearing.cells()[0]));
    streetClearings =
        rules.bag(StreetClearing.class, cells, clearing -> Names.key(clearing.cells()[0]));
    streets = rules.table(Streets.class, cells, row -> Names.key(row.cell()));
    wayPages = rules.table(WayPage.class, placing.pages(), WayPage::page);
    overlaps = rules.table(Overlap.class, numbers, Overlap::key);
    flushes = rules.bag(Flush.class, numbers, _ -> Catalog.KEY);
    dueFlushes = rules.bag(Flush.FlushDue.class, numbers, _ -> Catalog.KEY);
    dueSwitches = rules.bag(Flush.SwitchDue.class, numbers, _ -> Catalog.KEY);
    dueBlocks = rules.bag(NextBlocks.BlocksDue.class, numbers, _ -> Catalog.KEY);
    pageErasures = rules.bag(Erase.PageErasure.class, placing.pages(), Erase.PageErasure::key);
    gates = new Gates(rules, placing, index.mail(), chores);
    var dismantlings =
        rules.bag(Dismantler.Dismantling.class, placing.maps(), Dismantler.Dismantling::map);
    dismantler = new Dismantler(dismantlings, rosters, chores, erasures, this::clear);
  }

  void define(Rules rules) {
    rules
        .rule("steer release", steps)
        .with(releases.slot())
        .with(index.catalogs().slot())
        .with(building.slot())
        .with(unreported.rows())
        .with(overlaps.slot())
        .fire((steer, state, served, sign, owed, overlap, out) -> {
          if (steer.step() instanceof Steer.Forget(long map) && owed.find(map).isPresent()) {
            out.emit(timers, new Later(steer.step()));
            return;
          }
          state.set(steer(steer, state.orElse(Releases.NONE), served, out));
          boolean stays =
              steer.step() instanceof Steer.Dealt(boolean inTiers)
                  ? !inTiers
                  : sign.exists() && sign.get().stays();
          if (stays || (state.get().next().isPresent() && !mayOverlap(state.get(), overlap))) {
            sign.set(new Building(Catalog.KEY, stays));
          } else {
            sign.remove();
          }
        });
    rules
        .rule("count changed origin", redefinitions)
        .with(releases.slot())
        .fire((done, state, out) -> {
          if (out.retried()) {
            index.mail().stranding().report(new Stranding.OfOrigin(done.define()), out);
          }
          state.set(state.orElse(Releases.NONE).withOriginChanged());
        });
    defineTimer(rules, "doubt loader", Steer.Lapse.class, LOADERS_SILENCE);
    defineTimer(rules, "forget retired map", Steer.Forget.class, RETIREMENT);
    rules
        .rule("switch map", switches)
        .stage(_ -> LAST_STAGE)
        .with(releases.existing(_ -> Catalog.KEY))
        .with(index.catalogs().existing(_ -> Catalog.KEY))
        .with(unreported.rows())
        .with(building.slot())
        .with(overlaps.slot())
        .fire(this::trySwitch);
    defineFlushes(rules);
    gates.define(rules);
    FarNames.define(rules, index.mail(), index.weights());
    dismantler.define(rules);
    rules.rule("sweep map", sweeps).stage(_ -> LAST_STAGE).with(rosters.rows()).fire(this::sweep);
    rules
        .rule("release cell", chores)
        .stage(Releasing::stageOf)
        .with(index.shapes().slot())
        .with(index.weights().slot())
        .with(index.cliques().rows())
        .with(index.places().slot())
        .with(index.annotations().slot())
        .fire(this::perform);
    rules
        .rule("clear cells", clearings)
        .stage(_ -> LAST_STAGE)
        .with(index.shapes().slot())
        .with(index.weights().slot())
        .with(index.cliques().rows())
        .with(index.places().slot())
        .with(index.annotations().slot())
        .fire((clearing, shape, weights, cliques, places, notes, out) -> {
          delete(cliques, shape, weights, places, notes);
          out.emit(streetClearings, new StreetClearing(clearing.cells()));
        });
    rules
        .rule("clear streets", streetClearings)
        .with(streets.slot())
        .fire((clearing, row, out) -> {
          row.remove();
          long[] cells = clearing.cells();
          if (cells.length > 1) {
            out.emit(clearings, new Clearing(Arrays.copyOfRange(cells, 1, cells.length)));
          }
        });
    rules
        .rule("erase key", erasures)
        .with(index.origins().slot())
        .with(index.catalogs().slot())
        .fire((erase, origin, catalog, out) -> {
          out.emit(pageErasures, new Erase.PageErasure(erase.key()));
          origin.remove();
          // The first map's first page has the key of the served catalog.
          if (erase.key() != Catalog.KEY) {
            catalog.remove();
          }
        });
    rules
        .rule("erase pages", pageErasures)
        .with(index.pages().slot())
        .with(wayPages.slot())
        .fire((_, page, ways, _) -> {
          page.remove();
          ways.remove();
        });
  }

  /** A map that is given up is still at work, and each tier must finish that first. */
  private static int stageOf(Chore chore) {
    return chore.duty() instanceof Chore.LetGo || chore.duty() instanceof Chore.Delete
        ? LAST_STAGE
        : 0;
  }

  private static boolean mayOverlap(Releases state, Slot<Overlap> overlap) {
    return overlap.exists()
        && state.next().filter(next -> next.loader() == overlap.get().loader()).isPresent();
  }

  /**
   * The rules end a joint run themselves, so that there is only one, and no loader can leave more.
   */
  private void defineFlushes(Rules rules) {
    rules
        .rule("join next run", flushes)
        .stage(_ -> LAST_STAGE)
        .with(building.slot())
        .fire((flush, sign, out) -> {
          sign.set(sign.orElse(new Building(Catalog.KEY, false)));
          out.emit(dueFlushes, new Flush.FlushDue(flush));
        });
    rules
        .rule("flush gates", dueFlushes)
        .after(NEXT_RUN)
        .fire((due, out) -> {
          if (!out.joint()) {
            out.emit(flushes, due.flush());
            return;
          }
          gates.flush(out);
          due.flush().order().ifPresent(order -> out.emit(switches, order));
          // Any step removes the sign, unless it has another reason.
          out.emit(steps, Steer.NOTHING);
        });
    rules
        .rule("await end of notice", dueSwitches)
        .after(NEXT_RUN)
        .fire((due, out) -> out.emit(switches, due.order()));
  }

  private void defineTimer(Rules rules, String name, Class<?> kind, Duration wait) {
    rules
        .rule(name, timers)
        .when(later -> kind.isInstance(later.step()))
        .after(wait)
        .fire((later, out) -> out.emit(steps, new Steer(later.step())));
  }

  private Releases steer(Steer steer, Releases state, Slot<Catalog> served, Out out) {
    return switch (steer.step()) {
      case Steer.Begin begin -> begin(begin, steer.turn(), state, served, out);
      case Steer.Beat(long map) ->
          state
              .building(map)
              .map(next -> heardFrom(next, next.earliestRun(), state, out))
              .orElse(state);
      case Steer.Notice(long map) ->
          state
              .building(map)
              .map(next -> heardFrom(next, out.run() + Releases.NOTICE_RUNS, state, out))
              .orElse(state);
      case Steer.Abandon(long map) -> abandon(map, false, state, served, out);
      case Steer.Lapse(long map, long beats) ->
          state.building(map).filter(next -> next.beats() == beats).isPresent()
              ? abandon(map, true, state, served, out)
              : state;
      case Steer.Forget(long map) -> {
        dismantler.delete(map, served.get(), out);
        yield state.with(state.retired().stream().filter(old -> old.map() != map).toList());
      }
      case Steer.Redefined() -> state.withOriginChanged();
      case Steer.Dealt _, Steer.Nothing _ -> state;
    };
  }

  private Releases begin(
      Steer.Begin begin, long turn, Releases state, Slot<Catalog> served, Out out) {
    if (begin.map() <= state.lastMap() || state.hasOvertaken(turn, out.run())) {
      return state;
    }
    state.next().ifPresent(rival -> abandon(rival.map(), true, state, served, out));
    var begun =
        new Releases(
            state.key(),
            begin.map(),
            begin.nextCell(),
            Optional.empty(),
            state.retired(),
            state.originChanges(),
            turn);
    return heardFrom(new Releases.Next(begin.map(), begin.loader(), 0, 0), 0, begun, out);
  }

  private Releases heardFrom(Releases.Next next, long earliestRun, Releases state, Out out) {
    long beats = next.beats() + 1;
    out.emit(timers, new Later(new Steer.Lapse(next.map(), beats)));
    return state.with(
        Optional.of(new Releases.Next(next.map(), next.loader(), beats, earliestRun)));
  }

  /**
   * @param keepsRoster whether its loader may still write. The next release shuts that out, and
   *     then abandons the map again
   */
  private Releases abandon(
      long map, boolean keepsRoster, Releases state, Slot<Catalog> served, Out out) {
    if (!served.exists() || served.get().map() == map || state.retirement(map).isPresent()) {
      return state;
    }
    out.emit(sweeps, Sweep.deleting(map, keepsRoster, served.get().map()));
    return state.with(state.next().filter(next -> next.map() != map));
  }

  /**
   * An order may come a few runs early, and is then carried out in the first run that its notice
   * allows. From that run until the switch, every acknowledgement has to wait for a run.
   */
  private void trySwitch(
      Switch order,
      Slot<Releases> slot,
      Slot<Catalog> served,
      Rows<Unreported> owed,
      Slot<Building> sign,
      Slot<Overlap> overlap,
      Out out) {
    Releases state = slot.get();
    long earliest = state.building(order.built().map()).map(Releases.Next::earliestRun).orElse(0L);
    if (earliest == 0
        || !state.isSwitchDue(out.run())
        || state.originChanges() != order.originChanges()) {
      return;
    }
    if (out.run() + 1 < earliest) {
      out.emit(dueSwitches, new Flush.SwitchDue(order));
    } else if (out.run() < earliest || !out.joint()) {
      out.emit(flushes, new Flush(Optional.of(order)));
    } else {
      boolean wasInTiers = mayOverlap(state, overlap) && !(sign.exists() && sign.get().stays());
      switchMap(order, slot, served, owed, out);
      retire(slot.get().retired(), order, wasInTiers, out);
    }
  }

  /**
   * A cell that was not dealt to the tiers may have its gate in an earlier one. So in the one
   * release by which a space moves to tiers, all old cells retire before runs begin to overlap.
   */
  private void retire(List<Releases.Retired> maps, Switch order, boolean wasInTiers, Out out) {
    if (order.inTiers() && !wasInTiers) {
      maps.forEach(old -> out.emit(sweeps, Sweep.of(old.map(), new Chore.Retire())));
    } else {
      dismantler.retire(maps.getLast().map(), order.built(), out);
    }
  }

  private void switchMap(
      Switch order, Slot<Releases> slot, Slot<Catalog> served, Rows<Unreported> owed, Out out) {
    Releases state = slot.get();
    long old = served.get().map();
    List<Releases.Retired> retired = new ArrayList<>(state.retired());
    retired.add(new Releases.Retired(old, out.run()));
    slot.set(state.with(Optional.empty()).with(retired));
    owed.put(new Unreported(old));
    index.mail().stranding().noteSwitch(served.get(), out);
    out.emit(index.recounts(), new AddedEdges.Recount(true, 0));
    served.set(order.built().at(Catalog.KEY));
    gates.close(order.built().map(), out);
    out.emit(dueBlocks, new NextBlocks.BlocksDue(order.built().map(), 0));
    out.emit(timers, new Later(new Steer.Forget(old)));
    out.emit(steps, new Steer(new Steer.Dealt(order.inTiers())));
  }

  private void sweep(Sweep sweep, Rows<Roster> parts, Out out) {
    Iterator<Roster> rest = parts.range(sweep.part(), Long.MAX_VALUE).iterator();
    if (!rest.hasNext()) {
      if (sweep.clears()) {
        out.emit(sweeps, sweep.secondPass());
        if (sweep.giver() != Sweep.NO_GIVER) {
          out.emit(sweeps, Sweep.of(sweep.giver(), new Chore.LetGo(sweep.map())));
        }
      } else if (sweep.duty() instanceof Chore.Delete) {
        // It takes the sweep's place, so it needs no room.
        out.emit(dueBlocks, new NextBlocks.BlocksDue(sweep.map(), 0));
      }
      return;
    }
    Roster roster = rest.next();
    if (sweep.clears()) {
      clear(roster.cells(), out);
      parts.put(sweep.keepsRoster() ? roster.forSecondDeletion() : roster.withoutCells());
    } else if (!sweep.keepsRoster()) {
      for (long cell : roster.cells()) {
        out.emit(chores, new Chore(cell, sweep.duty()));
      }
    }
    if (sweep.duty() instanceof Chore.LetGo(long abandoned)) {
      gates.abandon(abandoned, roster.cells(), out);
    }
    if (sweep.duty() instanceof Chore.Delete && !sweep.clears()) {
      Arrays.stream(roster.keys()).forEach(key -> out.emit(erasures, new Erase(key)));
      if (!sweep.keepsRoster()) {
        parts.remove(roster.part());
      }
    }
    out.emit(sweeps, sweep.from(roster.part() + 1));
  }

  private void clear(long[] cells, Out out) {
    long[] sorted = Arrays.stream(cells).map(Names::key).sorted().map(Names::cellAt).toArray();
    for (int first = 0; first < sorted.length; first += Roster.CELLS_PER_CHORE) {
      int end = Math.min(sorted.length, first + Roster.CELLS_PER_CHORE);
      out.emit(clearings, new Clearing(Arrays.copyOfRange(sorted, first, end)));
    }
  }

  private void perform(
      Chore chore,
      Slot<Shape> shape,
      Slot<Weights> slot,
      Rows<Clique> cliques,
      Slot<Places> places,
      Slot<Annotations> notes,
      Out out) {
    if (chore.duty() instanceof Chore.Delete) {
      delete(cliques, shape, slot, places, notes);
      return;
    }
    if (chore.duty() instanceof Chore.HandOver && out.retried()) {
      index.mail().stranding().report(new Stranding.OfHandOver(), out);
    }
    if (!slot.exists() || slot.get().retired()) {
      return;
    }
    Weights weights = slot.get();
    long successor = weights.nextMap();
    if (chore.duty() instanceof Chore.HandOver(Successors given) && given.map() >= successor) {
      Optional<Successors> names =
          given.map() > successor
              ? Optional.of(given)
              : weights.successors().flatMap(known -> known.with(given));
      names.ifPresent(next -> {
        slot.set(weights.handedTo(names));
        Shape cell = shape.get();
        Forwarding.handOver(
            next,
            cell,
            weights,
            new Annotator(notes, cell),
            index.mail().through(out).andThen(sent -> reportIfRetried(sent, out)));
      });
    } else if (chore.duty() instanceof Chore.LetGo(long map) && map == successor) {
      slot.set(weights.handedTo(Optional.empty()));
    } else if (chore.duty() instanceof Chore.Retire) {
      slot.set(weights.inRetirement());
      removeAll(cliques);
    }
  }

  private void reportIfRetried(Record sent, Out out) {
    if (sent instanceof Relay relay && out.retried()) {
      index.mail().stranding().report(new Stranding.OfCell(relay.cell(), relay.changes()), out);
    }
  }

  private static void delete(Rows<Clique> cliques, Slot<?>... rows) {
    Arrays.stream(rows).forEach(Slot::remove);
    removeAll(cliques);
  }

  private static void removeAll(Rows<Clique> cliques) {
    List<Long> rows = new ArrayList<>();
    cliques.forEach(clique -> rows.add(clique.of()));
    rows.forEach(cliques::remove);
  }
}
