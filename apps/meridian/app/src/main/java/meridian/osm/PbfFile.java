package meridian.osm;

import com.google.protobuf.MessageLite;
import crosby.binary.BinaryParser;
import crosby.binary.Osmformat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.Numbers;

/** One pass over a PBF file. */
final class PbfFile {
  private static final Set<String> KNOWN_FEATURES =
      Set.of("OsmSchema-V0.6", "DenseNodes", "LocationsOnWays", "HistoricalInformation");

  private final Path file;
  private final Elements out;

  private PbfFile(Path file, Elements out) {
    this.file = file;
    this.out = out;
  }

  static void scan(Path file, Elements out, Report report) {
    new PbfFile(file, out).scan(report);
  }

  private void scan(Report report) {
    try {
      var pass = new Pass();
      PbfBlocks.forEach(file, pass::accept);
      pass.ending
          .signOfACut()
          .ifPresent(sign ->
              report.warn(
                  "%s %s. If it was cut short, it lacks roads or turn restrictions; to be sure, put its source's %1$s.md5 beside it"
                      .formatted(file.getFileName(), sign)));
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    } catch (BadInputException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new BadInputException(file + ": not a readable OpenStreetMap PBF file (" + e + ")");
    }
  }

  private final class Pass extends BinaryParser {
    final PbfEnding ending = new PbfEnding();

    void accept(MessageLite block) {
      if (block instanceof Osmformat.HeaderBlock header) {
        parse(header);
      } else {
        var data = (Osmformat.PrimitiveBlock) block;
        ending.count(data);
        parse(data);
      }
    }

    @Override
    protected void parse(Osmformat.HeaderBlock header) {
      for (String feature : header.getRequiredFeaturesList()) {
        if (!KNOWN_FEATURES.contains(feature)) {
          throw new BadInputException(
              file + ": files with " + Numbers.shown(feature) + " are not supported");
        }
      }
    }

    private Elements.Head head(
        long id, Osmformat.Info info, List<Integer> keys, List<Integer> values) {
      Map<String, String> tags = new HashMap<>();
      for (int i = 0; i < keys.size(); i++) {
        tags.put(getStringById(keys.get(i)), getStringById(values.get(i)));
      }
      return new Elements.Head(
          id, Math.max(0, info.getVersion()), info.hasVisible() && !info.getVisible(), tags);
    }

    @Override
    protected void parseWays(List<Osmformat.Way> block) {
      for (Osmformat.Way way : block) {
        Elements.Head head = head(way.getId(), way.getInfo(), way.getKeysList(), way.getValsList());
        long[] nodes = new long[way.getRefsCount()];
        long longitude = 0;
        long latitude = 0;
        for (int i = 0; i < nodes.length; i++) {
          nodes[i] = way.getRefs(i) + (i == 0 ? 0 : nodes[i - 1]);
          if (way.getLonCount() > 0) {
            longitude += way.getLon(i);
            latitude += way.getLat(i);
            out.positionOnWay(head, nodes[i], parseLon(longitude), parseLat(latitude));
          }
        }
        out.way(head, nodes);
      }
    }

    /** The tags of all the nodes share one list, in which a 0 ends each node's. */
    @Override
    protected void parseDense(Osmformat.DenseNodes nodes) {
      Osmformat.DenseInfo info = nodes.getDenseinfo();
      long id = 0;
      long longitude = 0;
      long latitude = 0;
      int at = 0;
      for (int i = 0; i < nodes.getIdCount(); i++, at++) {
        id += nodes.getId(i);
        longitude += nodes.getLon(i);
        latitude += nodes.getLat(i);
        int firstTag = at;
        while (at < nodes.getKeysValsCount() && nodes.getKeysVals(at) != 0) {
          at += 2;
        }
        if (out.wants(id)) {
          Map<String, String> tags = new HashMap<>();
          for (int tag = firstTag; tag < at; tag += 2) {
            tags.put(
                getStringById(nodes.getKeysVals(tag)), getStringById(nodes.getKeysVals(tag + 1)));
          }
          int version = i < info.getVersionCount() ? Math.max(0, info.getVersion(i)) : 0;
          boolean deleted = i < info.getVisibleCount() && !info.getVisible(i);
          out.node(
              new Elements.Head(id, version, deleted, tags),
              parseLon(longitude),
              parseLat(latitude));
        }
      }
    }

    @Override
    protected void parseNodes(List<Osmformat.Node> nodes) {
      for (Osmformat.Node node : nodes) {
        if (out.wants(node.getId())) {
          out.node(
              head(node.getId(), node.getInfo(), node.getKeysList(), node.getValsList()),
              parseLon(node.getLon()),
              parseLat(node.getLat()));
        }
      }
    }

    @Override
    protected void parseRelations(List<Osmformat.Relation> relations) {
      for (Osmformat.Relation relation : relations) {
        List<Elements.Member> members = new ArrayList<>();
        long id = 0;
        for (int i = 0; i < relation.getMemidsCount(); i++) {
          id += relation.getMemids(i);
          String type = relation.getTypes(i).name().toLowerCase(Locale.ROOT);
          members.add(new Elements.Member(type, id, getStringById(relation.getRolesSid(i))));
        }
        out.relation(
            head(
                relation.getId(),
                relation.getInfo(),
                relation.getKeysList(),
                relation.getValsList()),
            members);
      }
    }

    @Override
    public void complete() {}
  }
}
