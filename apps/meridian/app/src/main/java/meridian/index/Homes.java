package meridian.index;

import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.rules.Names;
import meridian.rules.Places;
import org.jspecify.annotations.Nullable;

/**
 * Looks up vertices that lie near each other, as along a path. It keeps the last {@link Places} of
 * each level, which spares most reads of the tables. It is for one thread.
 */
public final class Homes {
  private final Tables tables;
  private final @Nullable Places[] lastByLevel = new Places[Names.MAX_LEVEL + 1];

  public Homes(Tables tables) {
    this.tables = tables;
  }

  private Places of(long vertex) {
    long home = Names.home(vertex);
    Places places = lastByLevel[Names.level(home)];
    if (places == null || places.cell() != home) {
      places = tables.places(home);
      lastByLevel[Names.level(home)] = places;
    }
    return places;
  }

  public long id(long vertex) {
    return Copy.id(of(vertex).ids(), Names.index(vertex));
  }

  public long label(long vertex) {
    return of(vertex).ids()[Names.index(vertex)];
  }

  public int longitude(long vertex) {
    return of(vertex).longitudes()[Names.index(vertex)];
  }

  public int latitude(long vertex) {
    return of(vertex).latitudes()[Names.index(vertex)];
  }

  /** From a vertex to a position. */
  public double metres(long vertex, int longitude, int latitude) {
    return Earth.metres(longitude(vertex), latitude(vertex), longitude, latitude);
  }
}
