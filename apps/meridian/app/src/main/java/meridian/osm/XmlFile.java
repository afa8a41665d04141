package meridian.osm;

import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.Numbers;
import org.jspecify.annotations.Nullable;

/** One pass over OpenStreetMap XML, as the site, editors and Overpass write it. */
final class XmlFile {
  private final XMLStreamReader xml;
  private final Elements out;

  private XmlFile(XMLStreamReader xml, Elements out) {
    this.xml = xml;
    this.out = out;
  }

  static void scan(Path file, Elements out) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // Without a DTD these count only the likes of &amp;, of which a map has any number.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    try (InputStream in = InputFiles.open(file)) {
      XMLStreamReader xml = factory.createXMLStreamReader(in);
      try {
        new XmlFile(xml, out).readAll();
      } catch (BadInputException e) {
        throw new BadInputException(file.toString(), xml.getLocation().getLineNumber(), e.reason());
      }
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    } catch (XMLStreamException e) {
      throw new BadInputException(
          file + ": cut short, or not XML: " + String.valueOf(e.getMessage()).replace('\n', ' '));
    }
  }

  private void readAll() throws XMLStreamException {
    if (!nextChild() || !xml.getLocalName().equals("osm")) {
      throw new BadInputException(
          "a map begins with <osm>; if this file lists changes, use 'osmium apply-changes' first");
    }
    while (nextChild()) {
      switch (xml.getLocalName()) {
        case "node", "way", "relation" -> readElement();
        case "error" -> throw incomplete(xml.getElementText());
        case "remark" -> {
          String remark = xml.getElementText();
          if (remark.contains("error")) {
            throw incomplete(remark);
          }
        }
        default -> skip();
      }
    }
    // A second map after the first is an error that the parser reports only if it gets there.
    while (xml.hasNext()) {
      xml.next();
    }
  }

  /** A server that fails after its reply has begun says so in a last, well-formed element. */
  private static BadInputException incomplete(String reason) {
    return new BadInputException("the download is incomplete: " + Numbers.shown(reason));
  }

  private void readElement() throws XMLStreamException {
    String kind = xml.getLocalName();
    String version = optional("version");
    var head =
        new Elements.Head(
            id("id"),
            version == null ? 0 : (int) Numbers.whole(version, "version", 0, Integer.MAX_VALUE),
            "delete".equals(optional("action")) || "false".equals(optional("visible")),
            new HashMap<>());
    double longitude = degrees("lon", 180);
    double latitude = degrees("lat", 90);
    var nodes = new LongArrayList();
    List<Elements.Member> members = new ArrayList<>();
    while (nextChild()) {
      switch (xml.getLocalName()) {
        case "tag" -> head.tags().put(required("k"), required("v"));
        case "nd" -> {
          nodes.add(id("ref"));
          out.positionOnWay(head, id("ref"), degrees("lon", 180), degrees("lat", 90));
        }
        case "member" ->
            members.add(new Elements.Member(required("type"), id("ref"), required("role")));
        default -> {}
      }
      skip();
    }
    switch (kind) {
      case "node" -> out.node(head, longitude, latitude);
      case "way" -> out.way(head, nodes.toArray());
      default -> out.relation(head, members);
    }
  }

  /** Moves to the next child's start, or else to its parent's end. */
  private boolean nextChild() throws XMLStreamException {
    int event = xml.next();
    while (event != START_ELEMENT && event != END_ELEMENT) {
      event = xml.next();
    }
    return event == START_ELEMENT;
  }

  private void skip() throws XMLStreamException {
    for (int depth = 1; depth > 0; ) {
      depth += nextChild() ? 1 : -1;
    }
  }

  private long id(String name) {
    return Numbers.whole(required(name), name, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Not a number if the attribute is absent. */
  private double degrees(String name, int most) {
    String text = optional(name);
    return text == null ? Double.NaN : Numbers.decimal(text, name, -most, most);
  }

  private String required(String name) {
    String value = optional(name);
    if (value == null) {
      throw new BadInputException("<" + xml.getLocalName() + "> lacks its " + name);
    }
    return value;
  }

  private @Nullable String optional(String name) {
    return xml.getAttributeValue(null, name);
  }
}
