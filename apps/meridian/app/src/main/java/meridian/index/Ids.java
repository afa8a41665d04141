package meridian.index;

import blackboard.client.Digest;
import java.util.List;
import meridian.rules.IdPage;

/** An {@link IdPage}, found by its number and with its arrays at hand, as in {@link CellRows}. */
final class Ids extends Digest {
  static final Recipe<Ids> RECIPE =
      new Recipe<>(
          List.of(IdPage.class), key -> (int) key, rows -> new Ids((IdPage) rows.getFirst()));

  private static final long[] NO_GAPS = {};

  final long[] ids;
  final long[] vertices;

  Ids(IdPage page) {
    ids = page.ids().length == 0 ? NO_GAPS : page.ids();
    vertices = page.vertices();
  }
}
