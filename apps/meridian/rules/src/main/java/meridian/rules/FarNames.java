package meridian.rules;

import blackboard.api.Out;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells a handed-over cell what another cell's vertices are called in the next map. A loader names
 * only the ends of the next map's edges, while feeds may add or block an edge between any two.
 */
public final class FarNames {
  /** Waits at the vertices' home until that has been handed over too. */
  public record NamesWanted(long home, long asker, long map, long[] vertices) {}

  private FarNames() {}

  static void define(Rules rules, CellMail mail, Table<Long, Weights> weights) {
    rules
        .rule("name far ends", mail.questions())
        .with(weights.slot())
        .when((wanted, home) -> !home.exists() || home.get().nextMap() >= wanted.map())
        .fire((wanted, home, out) -> answer(wanted, home, mail, out));
  }

  /** The asker may be in an earlier tier, so the answer goes through the gate. */
  private static void answer(NamesWanted wanted, Slot<Weights> home, CellMail mail, Out out) {
    if (out.retried()) {
      mail.stranding().report(new Stranding.OfHandOver(), out);
    }
    if (!home.exists() || home.get().nextMap() != wanted.map()) {
      return;
    }
    Successors next = home.get().successors().orElseThrow();
    long[] triples =
        LongStream.of(wanted.vertices())
            .flatMap(vertex -> {
              long[] names = next.of(vertex);
              return LongStream.of(vertex, names.length == 0 ? -1 : names[0], names.length);
            })
            .toArray();
    // A relay holds only changes, and otherwise never this kind. A released type may gain no field.
    var answer = new Change(wanted.asker(), Edit.Retimed.ofShifts(wanted.home(), triples));
    out.emit(mail.relays(), new Relay(wanted.home(), wanted.map(), List.of(answer), List.of()));
  }

  /** The further hand-over that a relay's change stands for, if it is an answer. */
  static Optional<Chore> handOverIn(Change change, long map) {
    if (!(change.edit() instanceof Edit.Retimed answer)) {
      return Optional.empty();
    }
    long[] triples = answer.entries();
    List<Successors.Name> names =
        IntStream.iterate(0, i -> i < triples.length, i -> i + 3)
            .mapToObj(i -> new Successors.Name(triples[i], triples[i + 1], (int) triples[i + 2]))
            .toList();
    return Optional.of(
        new Chore(change.cell(), new Chore.HandOver(Successors.of(map, names, false))));
  }
}
