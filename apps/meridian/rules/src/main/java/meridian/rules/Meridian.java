package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import blackboard.api.Tiers;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * Keeps a customizable contraction hierarchy fresh under traffic.
 *
 * <p>The graph is a tree of cells. Each cell eliminates its own vertices and offers its parent only
 * a {@link Clique}: the times between the vertices of its boundary. A change enters at one cell and
 * climbs for as long as it alters a clique. Stages and priorities only save work, by letting a cell
 * run once, after its children: any order of tasks ends in the same times.
 */
public final class Meridian extends MeridianProgram {
  /**
   * Where tuples lie.
   *
   * @param pages keys for the large rows of ids, to which {@code numbers} may emit
   * @param maps keys from which any cell may be emitted to
   * @param sums keys to which any cell may emit
   */
  record Placing(
      Blueprint blueprint,
      Keys<Long> cells,
      Keys<Long> numbers,
      Keys<Long> pages,
      Keys<Long> maps,
      Keys<Long> sums) {
    /** The least number of a map whose origins all lie in the first tier. */
    long firstMapInTiers() {
      if (blueprint.isMadeInTiers()) {
        return 0;
      }
      return blueprint.hasTierOfDoors() ? Catalog.FIRST_MAP_BEHIND_NEW_DOORS : 1;
    }

    /** Maps are on the first partition and sums on the last, where tiers would need them. */
    static Placing withoutTiers(Rules rules, Blueprint blueprint) {
      var numbers = rules.hashed(Long.class);
      return new Placing(
          blueprint,
          rules.ranged(Names.KEY_END),
          numbers,
          numbers,
          rules.ranged(Long.MAX_VALUE),
          rules.ranged(AddedEdges.KEY + 1));
    }

    static Placing in(Tiers tiers, Rules rules, Blueprint blueprint) {
      var numbers = rules.hashed(Long.class);
      return new Placing(
          blueprint,
          tiers.across(Names.KEY_END),
          numbers,
          blueprint.isPaired() ? numbers : tiers.in(blueprint.leafTier(), numbers),
          numbers,
          tiers.in(blueprint.tiers() - 1, numbers));
    }
  }

  /** The program without tiers. Every other is made from its {@link Blueprint}. */
  @Override
  public void define(Rules rules) {
    define(rules, Blueprint.WITHOUT_TIERS, DoorRules.allCells());
  }

  static void define(Rules rules, Blueprint blueprint, int[] bareCells) {
    Parts parts = defineCells(rules, blueprint);
    FeedRules.Way way = FeedRules.direct(parts.changes());
    if (blueprint.isMadeWithDoors() || !blueprint.isMadeInTiers()) {
      var deliveries = DoorRules.deliveries(rules, blueprint);
      DoorRules.define(rules, deliveries, parts.mail());
      way =
          blueprint.isMadeWithDoors()
              ? FeedRules.throughDoors(deliveries, blueprint.doors())
              : FeedRules.byMap(parts.changes(), deliveries);
    }
    parts.feeds().define(rules, way);
    DoorRules.refuseBareTraffic(parts.changes(), bareCells);
  }

  /** All but the ways by which traffic comes in. */
  static Parts defineCells(Rules rules, Blueprint blueprint) {
    Parts parts;
    if (blueprint.isMadeInTiers()) {
      Tiers tiers = rules.inTiers(blueprint.shareArray());
      parts = define(rules, Placing.in(tiers, rules, blueprint));
      tiers.joinWhile(parts.joiner());
      // Any run may be joint, so no rule relies on the tiers' order.
      if (blueprint.worksAhead()) tiers.inAnyOrder();
    } else {
      rules.inRuns();
      parts = define(rules, Placing.withoutTiers(rules, blueprint));
    }
    if (blueprint.inPlace()) {
      // Runs are joint until a release has dealt the cells to their tiers.
      rules.inTiersInPlace(parts.joiner(), blueprint.shareArray());
    }
    if (!blueprint.isPaired()) {
      rules.table(Blueprint.Mark.class, rules.ranged(blueprint.mark()), Blueprint.Mark::key);
    }
    rules.pace(blueprint.pace());
    return parts;
  }

  /**
   * What tiers need: the table that has a row while work may flow towards earlier ones, and the
   * cells' work.
   */
  record Parts(Table<?, ?> joiner, CellMail mail, FeedRules feeds) {
    Bag<Long, Change> changes() {
      return mail.changes();
    }
  }

  private static Parts define(Rules rules, Placing placing) {
    Keys<Long> cells = placing.cells();
    IntUnaryOperator stage = placing.blueprint()::stage;
    var shapes = rules.table(Shape.class, cells, shape -> Names.key(shape.cell()));
    var weights = rules.table(Weights.class, cells, row -> Names.key(row.cell()));
    var cliques = rules.table(Clique.class, cells, row -> Names.key(row.cell()), Clique::of);
    var changes =
        rules
            .bag(Change.class, cells, change -> Names.key(change.cell()))
            .inOrder()
            .neverDiscard(
                "routes would be wrong without it. Retry it, or build the index again with 'meridian load --replace'");
    var places = rules.table(Places.class, cells, row -> Names.key(row.cell()));

    Keys<Long> numbers = placing.numbers();
    var origins = rules.table(Standing.class, numbers, Standing::source);
    var definitions =
        rules.bag(Define.class, numbers, define -> define.origin().source()).inOrder();
    var catalogs = rules.table(Catalog.class, numbers, Catalog::key);
    var pages = rules.table(IdPage.class, placing.pages(), IdPage::page);

    var addedEdges = rules.table(AddedEdges.class, placing.sums(), AddedEdges::key);
    var recounts = rules.bag(AddedEdges.Recount.class, placing.sums(), _ -> AddedEdges.KEY);

    var annotations = rules.table(Annotations.class, cells, row -> Names.key(row.cell()));
    var stranding = new Stranding(rules, placing.sums());
    var mail =
        new CellMail(
            changes,
            rules
                .bag(Expiry.class, cells, due -> Names.key(due.cell()))
                .merge(Expiry::earlier)
                .neverDiscard("some speeds would never end without it. Retry it"),
            rules.bag(Incident.Carried.class, numbers, _ -> Catalog.KEY),
            rules.bag(Relay.class, cells, relay -> Names.gateKey(relay.cell())).inOrder(),
            rules.bag(Gates.Receipt.class, cells, receipt -> Names.gateKey(receipt.cell())),
            rules.bag(FarNames.NamesWanted.class, cells, wanted -> Names.key(wanted.home())),
            rules
                .bag(Turnarounds.DeadEnd.class, cells, end -> Names.key(Names.home(end.vertex())))
                .inOrder()
                .neverDiscard("routes beside a closure would be wrong without it. Retry it"),
            stranding);

    var index =
        new Releasing.Index(
            shapes,
            weights,
            cliques,
            places,
            annotations,
            mail,
            origins,
            catalogs,
            pages,
            recounts);
    var releasing = new Releasing(rules, placing, index);

    rules
        .rule("repair cell", changes)
        .stage(change -> stage.applyAsInt(Names.level(change.cell())))
        .priority(Change::priority)
        .with(changes.gather())
        .with(shapes.slot())
        .with(weights.slot())
        .with(cliques.rows())
        .with(annotations.slot())
        .fire((_, waiting, shape, weight, clique, notes, out) -> {
          if (out.retried()) {
            reportWrites(waiting, weight, stranding, out);
          }
          recount(
              Repair.run(
                  waiting, shape, weight, clique, notes, mail.through(out), Room.of(out), false),
              recounts,
              out);
        });

    rules
        .rule(
            "unload edges", rules.bag(Unloading.class, cells, it -> Names.key(it.change().cell())))
        .with(shapes.slot())
        .with(weights.slot())
        .with(cliques.rows())
        .with(annotations.slot())
        .fire((it, shape, weight, clique, notes, out) ->
            recount(
                Repair.run(
                    List.of(it.change()),
                    shape,
                    weight,
                    clique,
                    notes,
                    mail.through(out),
                    Room.of(out),
                    true),
                recounts,
                out));

    rules
        .rule("expire speeds", mail.expiries())
        .at(due -> Instant.ofEpochSecond(due.second()))
        .fire((due, out) ->
            out.emit(
                changes,
                new Change(due.cell(), Edit.Traffic.of(Edit.Traffic.EXPIRE, due.second()))));

    rules
        .rule("count added edges", recounts)
        .with(addedEdges.slot())
        .fire((change, total, _) -> total.set(total.orElse(AddedEdges.NONE).after(change)));

    rules
        .rule("define origin", definitions)
        .with(definitions.gather())
        .with(origins.slot())
        .fire((define, waiting, slot, out) -> {
          if (out.retried()) {
            stranding.report(new Stranding.OfOrigin(waiting.getLast()), out);
          }
          // An earlier map's origins may be in any tier, and it was retired before runs overlapped.
          if (define.map() < placing.firstMapInTiers() && !out.joint()) {
            return;
          }
          redefine(waiting.getLast().origin(), slot, changes, out);
          out.emit(releasing.redefinitions, Define.Done.of(waiting.getLast()));
        });

    releasing.define(rules);
    stranding.define(rules);
    Turnarounds.define(rules, mail, shapes, places, stage);
    var incidents = new IncidentRules(rules, numbers, catalogs, mail, releasing);
    incidents.define(rules);
    rules.table(FeedTime.class, numbers, _ -> Catalog.KEY, FeedTime::kind);
    rules.table(LastPlaces.class, numbers, LastPlaces::incident);
    rules.table(FormerEdges.class, numbers, _ -> Catalog.KEY, FormerEdges::incident);
    rules.table(FeedEnd.class, numbers, FeedEnd::feed);
    rules.table(BuildStart.class, numbers, _ -> Catalog.KEY, BuildStart::map);
    rules.table(Geography.class, numbers, _ -> Catalog.KEY, Geography::map);
    rules.table(LacksTurnarounds.class, numbers, _ -> Catalog.KEY, LacksTurnarounds::map);
    rules.table(Outpost.class, numbers, _ -> Outpost.KEY, Outpost::id);
    rules.table(HelpCall.class, numbers, _ -> HelpCall.KEY, HelpCall::id);
    rules.table(GrowthClaim.class, numbers, _ -> GrowthClaim.KEY, GrowthClaim::id);
    rules.table(ProfileRow.class, numbers, _ -> Catalog.KEY, ProfileRow::id);
    // The rules of 0.7.0 would lose a held copy, leave side roads' places as they were, and misread
    // packed times.
    rules.dataVersion(4);
    return new Parts(
        releasing.building,
        mail,
        new FeedRules(rules, placing.maps(), catalogs, incidents.restatements));
  }

  /** A cell that has not been handed over is served, or is the next map's. */
  private static void reportWrites(
      List<Change> retried, Slot<Weights> slot, Stranding stranding, Out out) {
    List<Change> written = retried.stream().filter(Change::isWritten).toList();
    if (!written.isEmpty()
        && slot.exists()
        && (slot.get().nextMap() != 0 || slot.get().retired())) {
      stranding.report(new Stranding.OfCell(written.getFirst().cell(), written), out);
    }
  }

  private static void recount(int addedEdges, Bag<Long, AddedEdges.Recount> recounts, Out out) {
    if (addedEdges != 0) {
      out.emit(recounts, new AddedEdges.Recount(false, addedEdges));
    }
  }

  /** Replaces an origin, and its edges in every cell that has an old member or a new one. */
  private static void redefine(
      Standing origin, Slot<Standing> slot, Bag<Long, Change> changes, Out out) {
    Map<Long, long[]> members = new TreeMap<>();
    if (slot.exists()) {
      slot.get().membersByCell().keySet().forEach(cell -> members.put(cell, new long[0]));
    }
    members.putAll(origin.membersByCell());
    members.keySet().removeIf(cell -> !Names.isCell(cell));
    members.forEach((cell, here) ->
        out.emit(changes, new Change(cell, new Edit.Members(origin.source(), here))));
    if (origin.members().length == 0) {
      slot.remove();
    } else {
      slot.set(origin);
    }
  }
}
