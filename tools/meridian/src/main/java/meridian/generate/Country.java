package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import meridian.graph.Graph;

/**
 * Makes a strongly connected road-and-transit graph from a seed: a square of {@link Tile}s with
 * cities of several tiles, motorways, railways and hubs. Weights are milliseconds.
 */
public final class Country {
  public static final int MIN_EDGES = 1000;
  public static final int MAX_EDGES = 1_500_000_000;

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
      int edges,
      long seed,
      int hubs,
      int hubEdges,
      boolean farHubs,
      boolean grid,
      boolean shuffled) {
    public static Plan of(int edges, long seed) {
      return new Plan(edges, seed, 1, usualHubEdges(edges), false, false, false);
    }

    public static int usualHubEdges(int edges) {
      return Math.min(200_000, edges / 50);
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
  private final Sketch sketch;
  private final int width;
  private final List<City> cities = new ArrayList<>();
  private final List<Tile> tiles = new ArrayList<>();
  private final IntIntHashMap stationsByTile = new IntIntHashMap();

  private Country(Plan plan) {
    this.plan = plan;
    dice = new Dice(plan.seed());
    sketch = new Sketch(plan.edges());
    width = Math.max(2, (int) Math.round(Math.sqrt((double) plan.edges() / EDGES_PER_TILE)));
  }

  public static Graph generate(int edges, long seed) {
    return generate(Plan.of(edges, seed));
  }

  public static Graph generate(Plan plan) {
    var country = new Country(plan);
    if (plan.grid()) {
      country.drawGrid();
    } else {
      country.placeCities();
      country.drawTiles();
      country.drawMotorways(4, false);
      country.drawMotorways(1.4, true);
      country.drawRailways();
      for (int hub = 0; hub < plan.hubs(); hub++) {
        country.drawHub(country.cities.get(hub % country.cities.size()));
      }
    }
    if (plan.shuffled()) {
      country.sketch.shuffle(country.dice);
    }
    return country.sketch.toGraph();
  }

  private void drawGrid() {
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
  }

  /** City sizes follow Zipf's law, the largest first. */
  private void placeCities() {
    double largest = Math.min(width / 4.0, 6.5);
    for (int rank = 1; rank <= Math.max(2, width * width / 60); rank++) {
      double radius = Math.max(0.75, largest / Math.sqrt(rank));
      double margin = Math.min(radius, width / 4.0);
      cities.add(
          new City(
              dice.between(margin, width - margin), dice.between(margin, width - margin), radius));
    }
  }

  private boolean inCity(double east, double north) {
    return cities.stream().anyMatch(city -> city.distance(east, north) < city.radius());
  }

  private void drawTiles() {
    boolean[] urban = new boolean[width * width];
    double[] sides = new double[urban.length];
    for (int i = 0; i < sides.length; i++) {
      urban[i] = inCity(i % width + 0.5, Math.floorDiv(i, width) + 0.5);
      sides[i] = urban[i] ? CITY_SIDE : Math.clamp(36 * Math.exp(dice.gaussian() * 0.45), 10, 76);
    }
    double streetEdges = Math.max(MIN_EDGES / 2, plan.edges() - plan.hubs() * plan.hubEdges());
    double points = Arrays.stream(sides).map(side -> side * side).sum();
    double scale = Math.sqrt(streetEdges / Tile.EDGES_PER_VERTEX / points);
    for (int i = 0; i < sides.length; i++) {
      int side = Math.max(2, (int) Math.round(sides[i] * scale));
      var tile = new Tile(i % width, i / width, side, urban[i], sketch, dice);
      tiles.add(tile);
      if (i % width > 0) {
        tiles.get(i - 1).connect(tile, 0, sketch, dice);
      }
      if (i >= width) {
        tiles.get(i - width).connect(tile, 1, sketch, dice);
      }
    }
  }

  private int tileIndex(double east, double north) {
    return Math.clamp((long) north, 0, width - 1) * width + Math.clamp((long) east, 0, width - 1);
  }

  private int crossingNear(double east, double north) {
    int index = tileIndex(east, north);
    return tiles.get(index).crossingNear(east - index % width, north - Math.floorDiv(index, width));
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
        var junction = new Junction(east, north, Tile.place(sketch, east, north));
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
      int out = Tile.place(sketch, x, y);
      int back = sketch.vertexBeside(out);
      sketch.oneWay(lastOut, out, speed);
      sketch.oneWay(back, lastBack, speed);
      if (i % (tiles.get(tileIndex(x, y)).city ? 4 : 12) == 3) {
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
      Comparator<City> nearest =
          Comparator.comparingDouble(c -> from.distance(c.east(), c.north()));
      for (City to : cities.subList(0, i).stream().sorted(nearest).limit(2).toList()) {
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

  private int station(double east, double north) {
    int index = tileIndex(east, north);
    if (!stationsByTile.containsKey(index)) {
      int street = tiles.get(index).crossingNear(0.5, 0.5);
      int station = sketch.vertexBeside(street);
      sketch.edges.add(street, station, BOARDING_MILLIS);
      sketch.edges.add(station, street, ALIGHTING_MILLIS);
      stationsByTile.put(index, station);
    }
    return stationsByTile.get(index);
  }

  /** An interchange at a city's station, with a bus to and from one in four vertices around it. */
  private void drawHub(City city) {
    int station = station(city.east(), city.north());
    int hub = sketch.vertexBeside(station);
    sketch.edges.addBothWays(hub, station, ALIGHTING_MILLIS);
    int spokes = Math.max(0, plan.hubEdges() / 2 - 1);
    var stops = new IntArrayList();
    Comparator<Integer> nearest =
        Comparator.comparingDouble(
            i -> city.distance(i % width + 0.5, Math.floorDiv(i, width) + 0.5));
    for (int index : IntStream.range(0, tiles.size()).boxed().sorted(nearest).toList()) {
      Tile tile = tiles.get(index);
      if (stops.size() >= 4L * spokes && !plan.farHubs()) {
        break;
      }
      IntStream.range(0, tile.side * tile.side).forEach(i -> stops.add(tile.firstVertex + i));
    }
    dice.shuffle(stops.buffer, stops.size());
    for (int i = 0; i < Math.min(spokes, stops.size()); i++) {
      int ride = sketch.millis(hub, stops.get(i), dice.between(35, 60));
      sketch.edges.addBothWays(hub, stops.get(i), BOARDING_MILLIS + ride);
    }
  }
}
