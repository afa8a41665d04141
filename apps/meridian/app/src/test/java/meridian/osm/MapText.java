package meridian.osm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.graph.Graph;

/** Writes small maps as XML. Tags are {@code key=value}, joined by commas. */
public final class MapText {
  public final List<String> notes = new ArrayList<>();
  private final StringBuilder xml = new StringBuilder();
  private int relations;

  /** East and north are in thousandths of a degree, which is 111 metres. */
  public MapText node(long id, double east, double north, String tags) {
    return raw(
        "<node id='%d' lon='%s' lat='%s'>%s</node>"
            .formatted(id, east / 1000, north / 1000, tags(tags)));
  }

  public MapText way(long id, String tags, long... nodes) {
    xml.append("<way id='").append(id).append("'>");
    for (long node : nodes) {
      xml.append("<nd ref='").append(node).append("'/>");
    }
    return raw(tags(tags) + "</way>");
  }

  /** Members are like {@code from:w1 via:n2 to:w3}. */
  public MapText restriction(String tags, String members) {
    xml.append("<relation id='").append(++relations).append("'>");
    for (String member : members.split(" ", -1)) {
      String[] parts = member.split(":", -1);
      xml.append(
          "<member role='%s' type='%s' ref='%s'/>"
              .formatted(
                  parts[0], parts[1].startsWith("w") ? "way" : "node", parts[1].substring(1)));
    }
    return raw(tags("type=restriction," + tags) + "</relation>");
  }

  public MapText raw(String text) {
    xml.append(text).append('\n');
    return this;
  }

  private static String tags(String tags) {
    var text = new StringBuilder();
    for (String tag : tags.split(",", -1)) {
      if (!tag.isEmpty()) {
        String[] parts = tag.replace("'", "&apos;").split("=", 2);
        text.append("<tag k='%s' v='%s'/>".formatted(parts[0], parts[1]));
      }
    }
    return text.toString();
  }

  public Path write(Path folder) {
    try {
      return Files.writeString(folder.resolve("map.osm"), "<osm version='0.6'>" + xml + "</osm>");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Graph read(Path folder) {
    return OpenStreetMap.read(write(folder), notes::add);
  }
}
