package meridian.osrm;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import meridian.directions.Piece;

/** The lists that a leg can have, with a value for each of its segments or nodes. */
enum Annotation {
  DURATION,
  DISTANCE,
  SPEED,
  WEIGHT,
  DATASOURCES,
  NODES;

  private static final List<String> SOURCES = List.of("map", "traffic");

  private final String key = name().toLowerCase(Locale.ROOT);

  static List<Annotation> parse(String option) {
    List<Annotation> all = List.of(values());
    if (option.equals("true") || option.equals("false")) {
      return option.equals("true") ? all : List.of();
    }
    List<String> keys = all.stream().map(annotation -> annotation.key).toList();
    return Arrays.stream(option.split("[,;]", -1))
        .map(key -> all.get(keys.indexOf(Options.oneOf(key, "annotations", keys))))
        .distinct()
        .toList();
  }

  void write(Reply reply, List<Piece> leg) {
    reply.name(key).open('[');
    if (this == NODES) {
      reply.number(leg.getFirst().from().id());
    }
    for (Piece piece : leg) {
      switch (this) {
        case DURATION, WEIGHT -> reply.seconds(piece.millis());
        case DISTANCE -> reply.thousandths(piece.metres());
        case SPEED ->
            reply.tenths(piece.millis() == 0 ? 0 : piece.metres() * 1000 / (double) piece.millis());
        case DATASOURCES -> reply.number(piece.live() ? 1 : 0);
        case NODES -> reply.number(piece.to().id());
      }
    }
    reply.close(']');
    if (this == DATASOURCES) {
      reply.name("metadata");
      reply.object(() -> reply.array("datasource_names", SOURCES, reply::word));
    }
  }
}
