package meridian.generate;

import com.google.protobuf.ByteString;
import crosby.binary.Osmformat;
import crosby.binary.file.BlockOutputStream;
import crosby.binary.file.FileBlock;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Writes an OpenStreetMap PBF file, a block at a time. */
final class PbfWriter implements Closeable {
  /** As many as the format advises. */
  private static final int ELEMENTS_PER_BLOCK = 8000;

  /** The format counts in tenths of a millionth of a degree. */
  private static final long UNITS_PER_MICRODEGREE = 10;

  /** Its position is in millionths of a degree. */
  record Node(long id, int longitude, int latitude) {}

  /** Each tag is {@code key=value}. */
  record Way(long id, long[] nodes, List<String> tags) {}

  /** A rule for the turn between two ways that end at one node. */
  record Restriction(long id, String kind, long fromWay, long viaNode, long toWay) {}

  private final BlockOutputStream out;

  /** The numbers of the strings in the block that is being made. */
  private final Map<String, Integer> strings = new LinkedHashMap<>();

  /** Readers expect all nodes, then all ways and then all restrictions, each by ascending id. */
  PbfWriter(Path file) throws IOException {
    out = new BlockOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    var header =
        Osmformat.HeaderBlock.newBuilder()
            .addRequiredFeatures("OsmSchema-V0.6")
            .addRequiredFeatures("DenseNodes")
            .addOptionalFeatures("Sort.Type_then_ID")
            .setWritingprogram("meridian generate");
    out.write(FileBlock.newInstance("OSMHeader", header.build().toByteString(), null));
  }

  void nodes(List<Node> nodes) throws IOException {
    write(nodes, this::addNodes);
  }

  void ways(List<Way> ways) throws IOException {
    write(ways, (group, some) -> some.forEach(way -> group.addWays(encode(way))));
  }

  void restrictions(List<Restriction> restrictions) throws IOException {
    write(restrictions, (group, some) -> some.forEach(one -> group.addRelations(encode(one))));
  }

  private <T> void write(
      List<T> elements, BiConsumer<Osmformat.PrimitiveGroup.Builder, List<T>> encoder)
      throws IOException {
    for (int first = 0; first < elements.size(); first += ELEMENTS_PER_BLOCK) {
      strings.clear();
      // The format reserves the number 0.
      strings.put("", 0);
      var group = Osmformat.PrimitiveGroup.newBuilder();
      encoder.accept(
          group, elements.subList(first, Math.min(elements.size(), first + ELEMENTS_PER_BLOCK)));
      var table = Osmformat.StringTable.newBuilder();
      strings.keySet().forEach(string -> table.addS(ByteString.copyFromUtf8(string)));
      var block =
          Osmformat.PrimitiveBlock.newBuilder().setStringtable(table).addPrimitivegroup(group);
      out.write(FileBlock.newInstance("OSMData", block.build().toByteString(), null));
    }
  }

  private void addNodes(Osmformat.PrimitiveGroup.Builder group, List<Node> nodes) {
    var dense = Osmformat.DenseNodes.newBuilder();
    var last = new Node(0, 0, 0);
    for (Node node : nodes) {
      dense
          .addId(node.id - last.id)
          .addLon(UNITS_PER_MICRODEGREE * (node.longitude - last.longitude))
          .addLat(UNITS_PER_MICRODEGREE * (node.latitude - last.latitude));
      last = node;
    }
    group.setDense(dense);
  }

  private Osmformat.Way.Builder encode(Way way) {
    var encoded = Osmformat.Way.newBuilder().setId(way.id);
    for (String tag : way.tags) {
      int equals = tag.indexOf('=');
      encoded.addKeys(number(tag.substring(0, equals))).addVals(number(tag.substring(equals + 1)));
    }
    for (int i = 0; i < way.nodes.length; i++) {
      encoded.addRefs(way.nodes[i] - (i == 0 ? 0 : way.nodes[i - 1]));
    }
    return encoded;
  }

  private Osmformat.Relation.Builder encode(Restriction turn) {
    return Osmformat.Relation.newBuilder()
        .setId(turn.id)
        .addAllKeys(List.of(number("type"), number("restriction")))
        .addAllVals(List.of(number("restriction"), number(turn.kind)))
        .addAllRolesSid(List.of(number("from"), number("via"), number("to")))
        .addAllMemids(List.of(turn.fromWay, turn.viaNode - turn.fromWay, turn.toWay - turn.viaNode))
        .addTypes(Osmformat.Relation.MemberType.WAY)
        .addTypes(Osmformat.Relation.MemberType.NODE)
        .addTypes(Osmformat.Relation.MemberType.WAY);
  }

  private int number(String string) {
    return strings.computeIfAbsent(string, _ -> strings.size());
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
