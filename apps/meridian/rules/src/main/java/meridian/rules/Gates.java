package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets a switch silence a map of any size with a fixed number of tasks
 * (journal/a-switch-through-gates.md).
 *
 * <p>Each {@linkplain Names#placed place} has a gate, in the tier of its cells. A cell that has
 * been handed over applies a write only when that has been to the gate and back, and what it
 * forwards passes the gate too. So a switch need only close the gates.
 *
 * <p>What is bound for an earlier tier waits at the gate for a joint run. Nobody reads the next map
 * yet, so runs may overlap until the switch.
 */
public final class Gates {
  /**
   * What a gate knows. No row stands for zeros.
   *
   * @param servedMap cells that were handed over to this map, or to an earlier one, are silenced
   * @param abandonedMap nothing is forwarded to this map, or to an earlier one
   * @param heldCount how many {@link Held} rows it has
   */
  public record Gate(long key, long servedMap, long abandonedMap, long heldCount) {
    Gate holding(long count) {
      return new Gate(key, servedMap, abandonedMap, count);
    }

    boolean forwardsTo(long map) {
      return map > abandonedMap;
    }
  }

  /** A relay that waits for a joint run. A gate numbers them from 0, in order. */
  public record Held(long key, long number, Relay relay) {}

  /** The writes of a handed-over cell's task. Only the rules of 0.6.0 send it. */
  public record Receipt(long cell, long map, List<Change> written) {}

  /** Raises a gate's maps. Zeros only make it send what it holds. */
  public record GateNews(long key, long servedMap, long abandonedMap) {
    /** Held traffic should climb with the run's own, and the maps change once all has passed. */
    int stage() {
      return servedMap == 0 && abandonedMap == 0 ? 0 : Releasing.LAST_STAGE;
    }
  }

  private final CellMail mail;
  private final Bag<Long, Chore> chores;
  private final Blueprint blueprint;
  private final Table<Long, Gate> gates;
  private final Table<Long, Held> held;
  private final Bag<Long, GateNews> news;

  Gates(Rules rules, Meridian.Placing placing, CellMail mail, Bag<Long, Chore> chores) {
    this.chores = chores;
    this.mail = mail;
    blueprint = placing.blueprint();
    gates = rules.table(Gate.class, placing.cells(), Gate::key);
    held = rules.table(Held.class, placing.cells(), Held::key, Held::number);
    news = rules.bag(GateNews.class, placing.cells(), GateNews::key);
  }

  void define(Rules rules) {
    // Gathering keeps the order even when a task is held back.
    rules
        .rule("pass gate", mail.relays())
        .with(mail.relays().gather())
        .with(gates.slot())
        .with(held.rows())
        .fire(this::pass);
    rules
        .rule("tell gate", news)
        .stage(GateNews::stage)
        .with(gates.slot())
        .with(held.rows())
        .fire(this::hear);
    rules
        .rule("check receipt", mail.receipts())
        .fire((it, out) -> mail.stranding().report(new Stranding.OfCell(it.cell, it.written), out));
  }

  private static boolean isNew(Change change) {
    return change.isWritten() && !change.isAdmitted();
  }

  /**
   * Returns the changes that a cell may apply now, and sends the others to its gate.
   *
   * @param map the map to which the cell has been handed over, or 0
   */
  static List<Change> admit(List<Change> changes, long map, Consumer<Record> out) {
    if (map == 0 && !isAnyAdmitted(changes)) {
      return changes;
    }
    List<Change> ready = new ArrayList<>();
    List<Change> arrived = new ArrayList<>();
    for (Change change : changes) {
      (isNew(change) ? arrived : ready).add(change);
    }
    if (map == 0) {
      // Those that have been to the gate came first.
      ready.addAll(arrived);
    } else if (!arrived.isEmpty()) {
      List<Change> marked = arrived.stream().map(Change::admitted).toList();
      out.accept(new Relay(arrived.getFirst().cell(), map, marked, List.of()));
    }
    return ready;
  }

  /** Every task of a cell asks this, so it makes no stream. */
  private static boolean isAnyAdmitted(List<Change> changes) {
    for (Change change : changes) {
      if (change.isAdmitted()) {
        return true;
      }
    }
    return false;
  }

  /** Sends on all that the gates hold. The run must be joint. */
  void flush(Out out) {
    tellAll(0, out);
  }

  /** Does the same, and then silences the cells that were handed over to this map. */
  void close(long servedMap, Out out) {
    tellAll(servedMap, out);
  }

  /** Makes these cells' gates drop whatever is bound for a map, now and later. */
  void abandon(long map, long[] cells, Out out) {
    Arrays.stream(cells)
        .map(Names::gateKey)
        .distinct()
        .forEach(key -> out.emit(news, new GateNews(key, 0, map)));
  }

  private void tellAll(long servedMap, Out out) {
    for (int place = 0; place < 1 << Names.PLACE_BITS; place++) {
      out.emit(news, new GateNews(Names.gateKey(Names.placed(0, place)), servedMap, 0));
    }
  }

  private void pass(Relay first, List<Relay> relays, Slot<Gate> slot, Rows<Held> rows, Out out) {
    Gate before = slot.orElse(new Gate(Names.gateKey(first.cell()), 0, 0, 0));
    Gate gate = out.joint() ? empty(before, rows, out) : before;
    boolean isRetry = out.retried();
    for (Relay relay : relays) {
      if (isRetry) {
        mail.stranding().report(new Stranding.OfCell(relay.cell(), relay.changes()), out);
      }
      if (relay.map() > gate.servedMap()) {
        gate = send(relay, gate, rows, out);
      }
    }
    if (!gate.equals(before)) {
      slot.set(gate);
    }
  }

  private void hear(GateNews told, Slot<Gate> slot, Rows<Held> rows, Out out) {
    Gate before = slot.orElse(new Gate(told.key(), 0, 0, 0));
    var raised =
        new Gate(
            told.key(),
            Math.max(before.servedMap(), told.servedMap()),
            Math.max(before.abandonedMap(), told.abandonedMap()),
            before.heldCount());
    Gate gate = empty(raised, rows, out);
    if (!gate.equals(before)) {
      slot.set(gate);
    }
  }

  /** Judges all that is held again, in order. In a joint run nothing stays. */
  private Gate empty(Gate full, Rows<Held> rows, Out out) {
    Gate gate = full.holding(0);
    for (long number = 0; number < full.heldCount(); number++) {
      Relay relay = rows.find(number).orElseThrow().relay();
      rows.remove(number);
      gate = send(relay, gate, rows, out);
    }
    return gate;
  }

  /** Sends the part of a relay that may go in this run, and holds the rest. */
  private Gate send(Relay relay, Gate gate, Rows<Held> rows, Out out) {
    List<Change> backwards = new ArrayList<>();
    for (Change change : relay.changes()) {
      if (!out.joint() && tierOf(change.cell()) < tierOf(relay.cell())) {
        backwards.add(change);
      } else if (change.cell() == relay.cell() || gate.forwardsTo(relay.map())) {
        FarNames.handOverIn(change, relay.map())
            .ifPresentOrElse(
                chore -> out.emit(chores, chore), () -> out.emit(mail.changes(), change));
      }
    }
    var rest = new Relay(relay.cell(), relay.map(), backwards, relay.incidents());
    if (rest.isEmpty() || !gate.forwardsTo(relay.map())) {
      return gate;
    }
    if (out.joint()) {
      rest.incidents().forEach(incident -> out.emit(mail.carried(), incident));
      return gate;
    }
    rows.put(new Held(gate.key(), gate.heldCount(), rest));
    return gate.holding(gate.heldCount() + 1);
  }

  private int tierOf(long cell) {
    return blueprint.tier(Names.level(cell));
  }
}
