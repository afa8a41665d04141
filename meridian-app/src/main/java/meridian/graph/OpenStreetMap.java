package meridian.graph;

import com.carrotsearch.hppc.LongArrayList;
import crosby.binary.BinaryParser;
import crosby.binary.Fileformat;
import crosby.binary.Osmformat;
import crosby.binary.file.BlockInputStream;
import crosby.binary.file.FileBlock;
import crosby.binary.file.FileBlockPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Reads the roads that cars may use from a PBF file. Every node of a road is a vertex with its own
 * id, so that segment speeds can name it. One pass finds the roads and a second their nodes.
 */
public final class OpenStreetMap {
  private static final Set<String> KNOWN_FEATURES = Set.of("OsmSchema-V0.6", "DenseNodes");

  private static final Set<String> KNOWN_BLOCKS = Set.of("OSMHeader", "OSMData");

  /** The format's own limit. */
  private static final int MAX_BLOCK_BYTES = 32 << 20;

  private record Way(long[] nodes, CarProfile profile) {}

  private final Path file;
  private final List<Way> ways = new ArrayList<>();
  private long[] ids = {};
  private Graph.Coordinates positions = new Graph.Coordinates(new int[0], new int[0]);
  private final BitSet placed = new BitSet();

  private OpenStreetMap(Path file) {
    this.file = file;
  }

  public static Graph read(Path file) {
    var map = new OpenStreetMap(file);
    map.scan(true);
    map.listNodes();
    map.scan(false);
    return map.toGraph();
  }

  private void scan(boolean forWays) {
    try (FileChannel channel = FileChannel.open(file)) {
      var pass = new Pass(channel, forWays);
      new BlockInputStream(Channels.newInputStream(channel), pass).process();
      // The library takes the end of the file for the end of the map, even within a block.
      if (pass.wholeBytes < channel.size()) {
        throw new BadInputException(
            "%s: cut short or damaged after byte %d; copy or download it again"
                .formatted(file, pass.wholeBytes));
      }
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    } catch (BadInputException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new BadInputException(file + ": not a readable OpenStreetMap PBF file (" + e + ")");
    }
  }

  private void listNodes() {
    var nodes = new LongArrayList();
    ways.forEach(way -> nodes.add(way.nodes()));
    long[] sorted = nodes.toArray();
    Arrays.parallelSort(sorted);
    ids =
        IntStream.range(0, sorted.length)
            .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
            .mapToLong(i -> sorted[i])
            .toArray();
    if (ids.length > 0 && ids[0] < 0) {
      throw new BadInputException(
          file + ": node " + ids[0] + " has a negative id; renumber the file, as with osmium");
    }
    positions = new Graph.Coordinates(new int[ids.length], new int[ids.length]);
  }

  /** An extract's ways may run past its border, to nodes that it lacks; those are left out. */
  private Graph toGraph() {
    long[] kept = placed.stream().mapToLong(v -> ids[v]).toArray();
    var at =
        new Graph.Coordinates(
            placed.stream().map(v -> positions.longitudes()[v]).toArray(),
            placed.stream().map(v -> positions.latitudes()[v]).toArray());
    var edges = new EdgeList(kept.length * 2);
    for (Way way : ways) {
      int last = -1;
      for (long node : way.nodes()) {
        int next = Arrays.binarySearch(kept, node);
        if (last >= 0 && next >= 0) {
          int weight =
              Earth.millis(Earth.metres(at, last, next), way.profile().kilometresPerHour());
          if (way.profile().forward()) {
            edges.add(last, next, weight);
          }
          if (way.profile().backward()) {
            edges.add(next, last, weight);
          }
        }
        last = next;
      }
    }
    if (edges.size() == 0) {
      throw new BadInputException(file + ": the map has no roads that cars may use");
    }
    return edges.toGraph(kept).withCoordinates(at);
  }

  private final class Pass extends BinaryParser {
    private final FileChannel channel;
    private final boolean forWays;
    private long wholeBytes;

    Pass(FileChannel channel, boolean forWays) {
      this.channel = channel;
      this.forWays = forWays;
    }

    /** The format allows other kinds, but a damaged name looks the same and would lose roads. */
    @Override
    public boolean skipBlock(FileBlockPosition block) {
      if (!KNOWN_BLOCKS.contains(block.getType())) {
        throw new BadInputException(
            "%s: damaged after byte %d, or it has blocks of the unknown kind \"%s\""
                .formatted(file, wholeBytes, Numbers.shown(block.getType())));
      }
      checkSize(block);
      return false;
    }

    /** The library checks a block's size in the file, but allocates any that it claims unpacked. */
    private void checkSize(FileBlockPosition block) {
      try {
        long start = channel.position();
        byte[] packed = Channels.newInputStream(channel).readNBytes(block.getDatasize());
        channel.position(start);
        if (packed.length == block.getDatasize()
            && Fileformat.Blob.parseFrom(packed).getRawSize() > MAX_BLOCK_BYTES) {
          throw new BadInputException(
              "%s: damaged after byte %d: a block claims more than 32 MiB"
                  .formatted(file, wholeBytes));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void handleBlock(FileBlock block) {
      if (block.getData() == null) {
        throw new BadInputException(
            file
                + ": only zlib compression is supported; write the file again, as with osmium cat");
      }
      super.handleBlock(block);
      try {
        wholeBytes = channel.position();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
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

    @Override
    protected void parseWays(List<Osmformat.Way> block) {
      for (Osmformat.Way way : forWays ? block : List.<Osmformat.Way>of()) {
        Map<String, String> tags = new HashMap<>();
        for (int i = 0; i < way.getKeysCount(); i++) {
          tags.put(getStringById(way.getKeys(i)), getStringById(way.getVals(i)));
        }
        CarProfile.of(tags).ifPresent(profile -> ways.add(new Way(nodesOf(way), profile)));
      }
    }

    private static long[] nodesOf(Osmformat.Way way) {
      long[] nodes = new long[way.getRefsCount()];
      for (int i = 0; i < nodes.length; i++) {
        nodes[i] = way.getRefs(i) + (i == 0 ? 0 : nodes[i - 1]);
      }
      return nodes;
    }

    @Override
    protected void parseDense(Osmformat.DenseNodes nodes) {
      long id = 0;
      long longitude = 0;
      long latitude = 0;
      for (int i = 0; i < nodes.getIdCount(); i++) {
        id += nodes.getId(i);
        longitude += nodes.getLon(i);
        latitude += nodes.getLat(i);
        place(id, longitude, latitude);
      }
    }

    @Override
    protected void parseNodes(List<Osmformat.Node> nodes) {
      nodes.forEach(node -> place(node.getId(), node.getLon(), node.getLat()));
    }

    private void place(long id, long longitude, long latitude) {
      int vertex = Arrays.binarySearch(ids, id);
      if (vertex >= 0) {
        positions.longitudes()[vertex] = (int) Math.round(parseLon(longitude) * 1e6);
        positions.latitudes()[vertex] = (int) Math.round(parseLat(latitude) * 1e6);
        placed.set(vertex);
      }
    }

    @Override
    protected void parseRelations(List<Osmformat.Relation> relations) {}

    @Override
    public void complete() {}
  }
}
