package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.graph.Graph;

/**
 * Makes a strongly connected road-and-transit graph from a seed: a square of {@link Tile}s with
 * cities of several tiles, motorways, railways and hubs. Weights are milliseconds. Only the {@link
 * Overlay} is drawn here; each tile draws its streets when they are wanted.
 */
public final class Country {
  public static final int MIN_EDGES = 1000;
  public static final long MAX_EDGES = 3_000_000_000L;

  private static final int CITY_SIDE = 80;
  private static final int EDGES_PER_TILE = 6_500;
  private static final double MOTORWAY_KMH = 95;
  private static final double RAMP_KMH = 45;
  private static final int BOARDING_MILLIS = 8 * 60_000;
  private static final int ALIGHTING_MILLIS = 2 * 60_000;

  /**
   * What to make.
   *
   * @param edges how many edges to aim for; the result is within a few percent
   * @param hubEdges the edges of each hub, in and out together
   * @param farHubs whether a hub's edges lead all over the country, and not just around its city
   * @param grid whether to make one plain grid city, which has no small cuts, instead
   */
  public record Plan(
      long edges,
      long seed,
      int hubs,
      int hubEdges,
      boolean farHubs,
      boolean grid,
      boolean shuffled) {
    public static Plan of(long edges, long seed) {
      return new Plan(edges, seed, 1, usualHubEdges(edges), false, false, false);
    }

    public static int usualHubEdges(long edges) {
      return (int) Math.min(200_000, edges / 50);
    }
  }

  /** A place and a radius, in tiles. */
  private record City(double east, double north, double radius) {
    double distance(double otherEast, double otherNorth) {
      return Math.hypot(east - otherEast, north - otherNorth);
    }
  }

  private record Junction(double east, double north, int vertex) {}

  private final Plan plan;
  private final Dice dice;
  private final Overlay overlay;
  private final Sketch sketch;
  private final int width;
  private final List<City> cities = new ArrayList<>();
  private final List<Tile> tiles = new ArrayList<>();
  private final IntIntHashMap stationsByTile = new IntIntHashMap();
  private final IntArrayList motorways = new IntArrayList();

  /** The cities that may reach into each tile. */
  private final Map<Integer, List<City>> citiesByTile = new HashMap<>();

  private Country(Plan plan) {
    this.plan = plan;
    dice = new Dice(plan.seed());
    width = Math.max(2, (int) Math.round(Math.sqrt((double) plan.edges() / EDGES_PER_TILE)));
    overlay = new Overlay(width * width);
    sketch = overlay.sketch;
  }

  public static Graph generate(long edges, long seed) {
    return generate(Plan.of(edges, seed));
  }

  public static Graph generate(Plan plan) {
    return plan.grid() ? new Country(plan).grid() : parts(plan).whole();
  }

  /** The plan must not be for a grid. */
  public static CountryParts parts(Plan plan) {
    var country = new Country(plan);
    country.drawRoads();
    country.drawRailways();
    for (int hub = 0; hub < plan.hubs(); hub++) {
      country.drawHub(country.cities.get(hub % country.cities.size()));
    }
    return country.toParts();
  }

  /** A country without railways and hubs. */
  static CountryParts roads(long edges, long seed) {
    var country = new Country(new Plan(edges, seed, 0, 0, false, false, false));
    country.drawRoads();
    return country.toParts();
  }

  private void drawRoads() {
    placeCities();
    drawTiles();
    drawMotorways(4, false);
    drawMotorways(1.4, true);
  }

  private CountryParts toParts() {
    return new CountryParts(plan, width, tiles, overlay, motorways.toArray());
  }

  private Graph grid() {
    int side = (int) Math.round(Math.sqrt(plan.edges() / 4.0) + 0.5);
    for (int y = 0; y < side; y++) {
      for (int x = 0; x < side; x++) {
        int vertex = sketch.vertex(x * 120, y * 120);
        if (x > 0) {
          sketch.twoWay(vertex, vertex - 1, (y % 10 == 0 ? 50 : 30) * dice.between(0.9, 1.1));
        }
        if (y > 0) {
          sketch.twoWay(vertex, vertex - side, (x % 10 == 0 ? 50 : 30) * dice.between(0.9, 1.1));
        }
      }
    }
    if (plan.shuffled()) {
      sketch.renumber(new Shuffle(sketch.vertexCount(), plan.seed())::of);
    }
    return sketch.toGraph();
  }

  /** City sizes follow Zipf's law, the largest first. */
  private void placeCities() {
    double largest = Math.min(width / 4.0, 6.5);
    for (int rank = 1; rank <= Math.max(2, width * width / 60); rank++) {
      double radius = Math.max(0.75, largest / Math.sqrt(rank));
      double margin = Math.min(radius, width / 4.0);
      var city =
          new City(
              dice.between(margin, width - margin), dice.between(margin, width - margin), radius);
      cities.add(city);
      for (double north = -radius; north < radius + 1; north++) {
        for (double east = -radius; east < radius + 1; east++) {
          citiesByTile
              .computeIfAbsent(
                  tileIndex(city.east() + east, city.north() + north), _ -> new ArrayList<>())
              .add(city);
        }
      }
    }
  }

  private boolean inCity(double east, double north) {
    return citiesByTile.getOrDefault(tileIndex(east, north), List.of()).stream()
        .anyMatch(city -> city.distance(east, north) < city.radius());
  }

  private void drawTiles() {
    boolean[] urban = new boolean[width * width];
    double[] sides = new double[urban.length];
    for (int i = 0; i < sides.length; i++) {
      urban[i] = inCity(i % width + 0.5, Math.floorDiv(i, width) + 0.5);
      sides[i] = urban[i] ? CITY_SIDE : Math.clamp(36 * Math.exp(dice.gaussian() * 0.45), 10, 76);
    }
    double streetEdges =
        Math.max(MIN_EDGES / 2, plan.edges() - (long) plan.hubs() * plan.hubEdges());
    double points = Arrays.stream(sides).map(side -> side * side).sum();
    double scale = Math.sqrt(streetEdges / Tile.EDGES_PER_VERTEX / points);
    for (int i = 0; i < sides.length; i++) {
      int side = Math.max(2, (int) Math.round(sides[i] * scale));
      var tile = new Tile(i, width, side, urban[i], plan.seed());
      tiles.add(tile);
      if (i % width > 0) {
        tiles.get(i - 1).connect(tile, 0, overlay, dice);
      }
      if (i >= width) {
        tiles.get(i - width).connect(tile, 1, overlay, dice);
      }
    }
  }

  private int tileIndex(double east, double north) {
    return Math.clamp((long) north, 0, width - 1) * width + Math.clamp((long) east, 0, width - 1);
  }

  private int crossingNear(double east, double north) {
    Tile tile = tileAt(east, north);
    int index = tile.index;
    return overlay.at(
        tile, tile.crossingNear(east - index % width, north - Math.floorDiv(index, width)));
  }

  private Tile tileAt(double east, double north) {
    return tiles.get(tileIndex(east, north));
  }

  /** Joins the points of a loose lattice, with some links missing and some diagonals added. */
  private void drawMotorways(double spacing, boolean citiesOnly) {
    int count = Math.max(2, (int) Math.round(width / spacing));
    double step = (double) width / count;
    Junction[][] junctions = new Junction[count][count];
    for (int y = 0; y < count; y++) {
      for (int x = 0; x < count; x++) {
        double east = (x + dice.between(0.15, 0.85)) * step;
        double north = (y + dice.between(0.15, 0.85)) * step;
        if (citiesOnly && !inCity(east, north)) {
          continue;
        }
        var junction = new Junction(east, north, overlay.add(tileAt(east, north), east, north));
        junctions[y][x] = junction;
        sketch.twoWay(junction.vertex(), crossingNear(east, north), RAMP_KMH);
        if (x > 0 && junctions[y][x - 1] != null && dice.chance(0.85)) {
          drawMotorway(junctions[y][x - 1], junction);
        }
        if (y > 0 && junctions[y - 1][x] != null && dice.chance(0.85)) {
          drawMotorway(junctions[y - 1][x], junction);
        }
        if (x > 0 && y > 0 && !citiesOnly && dice.chance(0.3)) {
          boolean rising = dice.chance(0.5);
          drawMotorway(junctions[y - 1][rising ? x - 1 : x], junctions[y][rising ? x : x - 1]);
        }
      }
    }
  }

  /** Two one-way carriageways, with ramps every 2 km in a city and every 6 km elsewhere. */
  private void drawMotorway(Junction from, Junction to) {
    double east = to.east() - from.east();
    double north = to.north() - from.north();
    int segmentsPerTile = Math.clamp(plan.edges() / 1000, 3, 20);
    int segments = Math.max(2, (int) (Math.hypot(east, north) * segmentsPerTile));
    double bow = dice.between(-0.12, 0.12);
    double speed = MOTORWAY_KMH * dice.between(0.95, 1.05);
    int lastOut = from.vertex();
    int lastBack = from.vertex();
    for (int i = 1; i < segments; i++) {
      double share = (double) i / segments;
      double aside = bow * Math.sin(share * Math.PI);
      double x = from.east() + east * share - north * aside;
      double y = from.north() + north * share + east * aside;
      int out = overlay.add(tileAt(x, y), x, y);
      int back = overlay.addBeside(tileAt(x, y), out);
      motorways.add(out, back);
      sketch.oneWay(lastOut, out, speed);
      sketch.oneWay(back, lastBack, speed);
      if (i % (tileAt(x, y).city ? 4 : 12) == 3) {
        sketch.twoWay(out, crossingNear(x, y), RAMP_KMH);
        sketch.twoWay(back, crossingNear(x, y), RAMP_KMH);
      }
      lastOut = out;
      lastBack = back;
    }
    sketch.oneWay(lastOut, to.vertex(), speed);
    sketch.oneWay(to.vertex(), lastBack, speed);
  }

  /** Each city has an express and a stopping train to the two nearest cities larger than itself. */
  private void drawRailways() {
    for (int i = 1; i < cities.size(); i++) {
      City from = cities.get(i);
      for (City to : twoNearest(from, cities.subList(0, i))) {
        int first = station(from.east(), from.north());
        int last = first;
        int stops = (int) Math.ceil(from.distance(to.east(), to.north()));
        for (int stop = 1; stop <= stops; stop++) {
          double share = (double) stop / stops;
          int next =
              station(
                  from.east() + (to.east() - from.east()) * share,
                  from.north() + (to.north() - from.north()) * share);
          sketch.twoWay(last, next, 70);
          last = next;
        }
        sketch.twoWay(first, last, 125);
      }
    }
  }

  private static List<City> twoNearest(City from, List<City> others) {
    Comparator<City> nearest =
        Comparator.comparingDouble(
            c -> Math.pow(c.east() - from.east(), 2) + Math.pow(c.north() - from.north(), 2));
    City first = Collections.min(others, nearest);
    return others.stream()
        .filter(other -> !other.equals(first))
        .min(nearest)
        .map(second -> List.of(first, second))
        .orElse(List.of(first));
  }

  private int station(double east, double north) {
    Tile tile = tileAt(east, north);
    if (!stationsByTile.containsKey(tile.index)) {
      int street = overlay.at(tile, tile.crossingNear(0.5, 0.5));
      int station = overlay.addBeside(tile, street);
      sketch.edge(street, station, BOARDING_MILLIS);
      sketch.edge(station, street, ALIGHTING_MILLIS);
      stationsByTile.put(tile.index, station);
    }
    return stationsByTile.get(tile.index);
  }

  /** An interchange at a city's station, with a bus to and from one in four vertices around it. */
  private void drawHub(City city) {
    int station = station(city.east(), city.north());
    int hub = overlay.addBeside(tileAt(city.east(), city.north()), station);
    sketch.bothWays(hub, station, ALIGHTING_MILLIS);
    Comparator<Tile> nearest =
        Comparator.comparingDouble(tile ->
            city.distance(tile.index % width + 0.5, Math.floorDiv(tile.index, width) + 0.5));
    List<Tile> around = tiles.stream().sorted(nearest).toList();
    int spokes = Math.max(0, plan.hubEdges() / 2 - 1);
    // How many points the tiles before each one have.
    var before = IntArrayList.from(0);
    int points = 0;
    for (int i = 0; i < around.size() && (plan.farHubs() || points < 4L * spokes); i++) {
      points += around.get(i).points();
      before.add(points);
    }
    var order = new Shuffle(points, plan.seed() + hub);
    for (int i = 0; i < Math.min(spokes, points); i++) {
      int point = order.of(i);
      int found = Arrays.binarySearch(before.buffer, 0, before.size(), point);
      int tile = found >= 0 ? found : ~found - 1;
      int stop = overlay.at(around.get(tile), point - before.get(tile));
      sketch.bothWays(hub, stop, BOARDING_MILLIS + sketch.millis(hub, stop, dice.between(35, 60)));
    }
  }
}
