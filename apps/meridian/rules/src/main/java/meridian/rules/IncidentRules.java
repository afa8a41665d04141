package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The rules that begin and end incidents. They speak only to the served map's cells, which pass
 * each block on to the next map as they do traffic.
 *
 * <p>The next map may bring back vertices that those cells lack, so a switch also applies each
 * incident's {@link NextBlocks}.
 */
final class IncidentRules {
  private final Table<Long, Catalog> catalogs;
  private final CellMail mail;
  private final Table<Long, Incident> incidents;
  private final Bag<Long, IncidentReport> reports;
  final Bag<Long, IncidentReport.Restated> restatements;
  private final Bag<Long, Incident.Deadline> deadlines;
  private final Table<Long, NextBlocks> nextBlocks;
  private final Bag<Long, Incident.Narrowing> narrowings;
  private final Releasing releasing;

  IncidentRules(
      Rules rules,
      Keys<Long> numbers,
      Table<Long, Catalog> catalogs,
      CellMail mail,
      Releasing releasing) {
    this.releasing = releasing;
    this.catalogs = catalogs;
    this.mail = mail;
    incidents = rules.table(Incident.class, numbers, _ -> Catalog.KEY, Incident::id);
    reports = rules.bag(IncidentReport.class, numbers, _ -> Catalog.KEY).inOrder();
    deadlines =
        rules
            .bag(Incident.Deadline.class, numbers, _ -> Catalog.KEY)
            .merge(Incident.Deadline::id, (_, later) -> later);
    restatements = rules.bag(IncidentReport.Restated.class, numbers, _ -> Catalog.KEY);
    nextBlocks = rules.table(NextBlocks.class, numbers, _ -> Catalog.KEY, NextBlocks::number);
    narrowings = rules.bag(Incident.Narrowing.class, numbers, _ -> Catalog.KEY);
  }

  void define(Rules rules) {
    rules
        .rule("report incident", reports)
        .with(incidents.rows())
        .with(catalogs.slot())
        .fire(this::replace);
    rules
        .rule("restate incident", restatements)
        .with(incidents.rows())
        .with(catalogs.slot())
        .fire(this::restate);
    rules
        .rule("end incident", deadlines)
        .at(deadline -> Instant.ofEpochMilli(deadline.endMillis()))
        .with(incidents.rows())
        .with(catalogs.slot())
        .fire((deadline, all, served, out) ->
            all.find(deadline.id())
                .filter(it -> it.endMillis() != 0 && it.endMillis() == deadline.endMillis())
                .ifPresent(it -> end(it, all, served.get(), out)));
    rules
        .rule("follow incident", mail.carried())
        .with(mail.carried().gather())
        .with(incidents.rows())
        .with(catalogs.slot())
        .fire((_, news, all, served, out) -> {
          if (out.retried()) {
            mail.stranding().report(new Stranding.OfHandOver(), out);
          }
          news.stream()
              .collect(Collectors.groupingBy(Incident.Carried::id))
              .forEach((id, some) ->
                  all.find(id).ifPresent(it -> all.put(follow(it, some, served.get()))));
        });
    rules
        .rule("narrow incident", narrowings)
        .with(incidents.rows())
        .with(catalogs.slot())
        .fire((narrowing, all, served, _) -> narrow(narrowing, all, served.get()));
    rules
        .rule("apply next blocks", releasing.dueBlocks)
        .with(nextBlocks.rows())
        .with(catalogs.slot())
        .fire(this::useUpFirst);
  }

  private static void narrow(Incident.Narrowing to, Rows<Incident> all, Catalog served) {
    all.find(to.id())
        .filter(it -> served.map() == to.map() && !it.wasSentTo(served))
        .filter(it -> NextBlocks.numberOf(it.id(), it.ends()) == to.number())
        .ifPresent(it ->
            all.put(
                new Incident(
                    it.id(), it.name(), to.ends(), it.endMillis(), it.cells(), it.nextMap())));
  }

  /** Each row has a task of its own, since one may hold a hundred thousand edges. */
  private void useUpFirst(
      NextBlocks.BlocksDue due, Rows<NextBlocks> made, Slot<Catalog> served, Out out) {
    Iterator<NextBlocks> rest = made.range(due.number(), Long.MAX_VALUE).iterator();
    if (!rest.hasNext()) {
      return;
    }
    NextBlocks row = rest.next();
    if (row.map() <= due.map()) {
      made.remove(row.number());
    }
    if (row.map() == due.map() && row.map() == served.get().map()) {
      out.emit(restatements, row.blocks());
    }
    out.emit(releasing.dueBlocks, new NextBlocks.BlocksDue(due.map(), row.number() + 1));
  }

  private void replace(IncidentReport report, Rows<Incident> all, Slot<Catalog> served, Out out) {
    if (out.retried()) {
      mail.stranding().report(new Stranding.OfIncident(report), out);
    }
    if (!served.exists() || served.get().map() != report.map() || !report.isDeliverable()) {
      return;
    }
    Incident next = report.incident();
    Optional<Incident> before = all.find(next.id());
    before.ifPresent(it -> end(it, all, served.get(), out));
    if (next.ends().length > 0) {
      all.put(next);
      report.blocks().forEach(change -> out.emit(mail.changes(), change));
    }
    // A deadline of 0 fires at once and ends nothing, so it removes the old timer.
    if (next.endMillis() != 0 || before.filter(it -> it.endMillis() != 0).isPresent()) {
      out.emit(deadlines, new Incident.Deadline(next.id(), next.endMillis()));
    }
  }

  private void end(Incident incident, Rows<Incident> all, Catalog served, Out out) {
    all.remove(incident.id());
    lift(incident.id(), incident.cells(), served, out);
  }

  private void restate(
      IncidentReport.Restated again, Rows<Incident> all, Slot<Catalog> served, Out out) {
    IncidentReport report = again.report();
    long id = report.incident().id();
    Optional<Incident> listed = all.find(id);
    if (served.get().map() != report.map()
        || !Arrays.equals(listed.map(Incident::ends).orElse(new long[0]), again.ends())) {
      return;
    }
    lift(id, again.holders(), served.get(), out);
    report.blocks().forEach(change -> out.emit(mail.changes(), change));
    long carriedTo = listed.filter(it -> it.wasSentTo(served.get())).isPresent() ? 0 : report.map();
    List<Incident.Carried> cells =
        LongStream.of(report.incident().cells())
            .mapToObj(cell -> new Incident.Carried(id, carriedTo, cell))
            .toList();
    listed.ifPresent(it -> all.put(follow(it, cells, served.get())));
  }

  private void lift(long incident, long[] cells, Catalog served, Out out) {
    Edit lifting = Edit.Traffic.of(Edit.Traffic.UNBLOCK_ALL, incident);
    LongStream.of(cells)
        .filter(served::has)
        .forEach(cell -> out.emit(mail.changes(), new Change(cell, lifting)));
  }

  /** With the first news of a map, it forgets the cells of those that are gone. */
  private static Incident follow(Incident it, List<Incident.Carried> news, Catalog served) {
    long map = news.stream().mapToLong(Incident.Carried::map).reduce(it.nextMap(), Math::max);
    long[] cells =
        LongStream.concat(
                LongStream.of(it.cells()).filter(cell -> map == it.nextMap() || served.has(cell)),
                news.stream().mapToLong(Incident.Carried::cell))
            .distinct()
            .toArray();
    return new Incident(it.id(), it.name(), it.ends(), it.endMillis(), cells, map);
  }
}
