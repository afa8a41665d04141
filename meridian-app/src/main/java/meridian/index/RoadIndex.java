package meridian.index;

import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;

/** Signatures only, so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class RoadIndex {
  public static final List<Class<? extends Record>> TABLES = List.of();

  private RoadIndex() {}

  public static RoadIndex of(MirrorView view) {
    throw new UnsupportedOperationException();
  }

  public static void warm(MirrorView view, long maxBytes) {
    throw new UnsupportedOperationException();
  }

  public long vertexCount() {
    throw new UnsupportedOperationException();
  }

  public long edgeCount() {
    throw new UnsupportedOperationException();
  }

  public Route route(long from, long to, boolean path) {
    throw new UnsupportedOperationException();
  }

  public Route route(String origin, long to, boolean path) {
    throw new UnsupportedOperationException();
  }

  public long[][] table(long[] from, long[] to) {
    throw new UnsupportedOperationException();
  }

  public ReachPage reach(String origin, OptionalLong start, int most) {
    throw new UnsupportedOperationException();
  }

  public TrafficBatch traffic(List<TrafficRow> rows) {
    throw new UnsupportedOperationException();
  }

  public Record define(Origin origin) {
    throw new UnsupportedOperationException();
  }

  public Record remove(String origin) {
    throw new UnsupportedOperationException();
  }

  public Optional<Origin> origin(String name) {
    throw new UnsupportedOperationException();
  }

  public static List<Origin> origins(Space space) {
    throw new UnsupportedOperationException();
  }

  public Optional<Box> bounds() {
    throw new UnsupportedOperationException();
  }

  public Optional<Spot> spot(long vertex) {
    throw new UnsupportedOperationException();
  }

  public Optional<Spot> nearest(int longitude, int latitude) {
    throw new UnsupportedOperationException();
  }

  public List<Road> roads(Box box, int most) {
    throw new UnsupportedOperationException();
  }
}
