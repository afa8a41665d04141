package meridian.graph;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;

/** Writes the files that {@link Dimacs} reads. */
public final class DimacsWriter {
  private static final int CHUNK_CHARACTERS = 1 << 16;

  private DimacsWriter() {}

  public static void writeEdges(Path file, Graph graph) throws IOException {
    write(
        file,
        "p sp " + graph.vertexCount() + " " + graph.edgeCount(),
        graph,
        (text, v) -> {
          for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
            append(text, 'a', graph.ids()[v], graph.ids()[graph.heads()[e]], graph.weights()[e]);
          }
        });
  }

  public static void writeCoordinates(Path file, Graph graph, Graph.Coordinates at)
      throws IOException {
    write(
        file,
        "p aux sp co " + graph.vertexCount(),
        graph,
        (text, v) -> append(text, 'v', graph.ids()[v], at.longitudes()[v], at.latitudes()[v]));
  }

  private static void append(StringBuilder text, char kind, long first, long second, long third) {
    text.append(kind).append(' ').append(first).append(' ').append(second).append(' ');
    text.append(third).append('\n');
  }

  private static void write(
      Path file, String problem, Graph graph, ObjIntConsumer<StringBuilder> lines)
      throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      var text = new StringBuilder(problem).append('\n');
      for (int v = 0; v < graph.vertexCount(); v++) {
        lines.accept(text, v);
        if (text.length() > CHUNK_CHARACTERS || v == graph.vertexCount() - 1) {
          out.write(text.toString().getBytes(US_ASCII));
          text.setLength(0);
        }
      }
    }
  }
}
