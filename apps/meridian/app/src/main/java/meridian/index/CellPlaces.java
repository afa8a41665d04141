package meridian.index;

import blackboard.client.Digest;
import java.util.List;
import meridian.rules.Names;
import meridian.rules.Places;

/** A cell's {@link Places}, which the mirror finds by the cell's number as it does its rows. */
final class CellPlaces extends Digest {
  static final Recipe<CellPlaces> RECIPE =
      new Recipe<>(
          List.of(Places.class),
          key -> Names.number(Names.cellAt(key)),
          rows -> new CellPlaces((Places) rows.getFirst()));

  final Places places;

  private CellPlaces(Places places) {
    this.places = places;
  }
}
