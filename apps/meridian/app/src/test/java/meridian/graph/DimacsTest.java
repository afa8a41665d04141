package meridian.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import meridian.generate.Country;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DimacsTest {
  @TempDir Path folder;

  private Path file(String name, String lines) throws IOException {
    return Files.writeString(folder.resolve(name), lines.replace('/', '\n'));
  }

  @Test
  void keepsTheLightestParallelEdgeAndEveryCountedVertex() throws IOException {
    Graph graph = Dimacs.read(file("g.gr", "c hello/p sp 4 4/a 1 2 9/a 1 2 3/a 2 2 1/a 2 1 0/"));
    assertThat(graph.ids()).containsExactly(1, 2, 3, 4);
    assertThat(graph.heads()).containsExactly(1, 0);
    assertThat(graph.weights()).containsExactly(3, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "a 0 7 1/a 7 3 1, 0 3 7",
    "p sp 3 1/a 0 1 5, 0 1 2",
    "p sp 2 1/a 9223372036854775807 5 1, 5 9223372036854775807",
    "p sp 2 1/a 700 900 1, 700 900"
  })
  void takesTheFilesOwnIds(String lines, String ids) throws IOException {
    assertThat(Dimacs.read(file("g.gr", lines)).ids())
        .containsExactly(Arrays.stream(ids.split(" ")).mapToLong(Long::parseLong).toArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r", "\r\n"})
  void readsAndCountsLinesWithAnyEnding(String end) throws IOException {
    Path edges =
        Files.writeString(folder.resolve("g.gr"), "c x/p sp 2 1//a 1 2 5/".replace("/", end));
    Path places = Files.writeString(folder.resolve("g.co"), "v 1 3 4/v 2 5 6".replace("/", end));
    assertThat(Dimacs.read(edges, places).coordinates().latitudes()).containsExactly(4, 6);
    Files.writeString(edges, "c x//a 1 2 5/b".replace("/", end));
    assertThatThrownBy(() -> Dimacs.read(edges)).hasMessageContaining("line 4: expected");
  }

  @Test
  void readsAGzippedFileFromWindows() throws IOException {
    Path file = folder.resolve("g.gr.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("\uFEFFp sp 2 1\r\n\r\n  A\t1  2 2147483647 \r\n".getBytes(UTF_8));
    }
    assertThat(Dimacs.read(file).weights()).containsExactly(Integer.MAX_VALUE);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 25));
    assertThatThrownBy(() -> Dimacs.read(file)).hasMessageContaining("cut short");
  }

  @Test
  void aLaterMemberOfAGzippedFileIsReadOrRefused() throws IOException {
    var bytes = new ByteArrayOutputStream();
    int second = 0;
    for (String line : List.of("a 1 2 5\n", "a 2 1 6\n")) {
      second = bytes.size();
      try (var out = new GZIPOutputStream(bytes)) {
        out.write(line.getBytes(UTF_8));
      }
    }
    byte[] whole = bytes.toByteArray();
    Path file = Files.write(folder.resolve("g.gr.gz"), whole);
    assertThat(Dimacs.read(file).weights()).containsExactly(5, 6);
    Files.write(file, Arrays.copyOf(whole, second + 6));
    assertThatThrownBy(() -> Dimacs.read(file)).hasMessageContaining("cut short");
    whole[second]--;
    Files.write(file, whole);
    assertThatThrownBy(() -> Dimacs.read(file)).isInstanceOf(BadInputException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "p sp 2 1/a 1 2, line 2: the weight is missing",
    "p sp 2 1/a 1 2 -4, line 2: the weight must be",
    "a 1 2 2147483648, line 1: the weight must be",
    "a 1 2 1.5, line 1: the weight must be",
    "//a 1 9223372036854775808 1, line 3: the vertex id must be",
    "a 1 2 3 4, line 1: unexpected",
    "p sp 3 2/a 1 2 1/a 2 99 1, line 3: vertex 99 is beyond",
    "p sp 3 2/a 1 2 1, line 1: the p line counts 2 edges but the file has 1",
    "a 1 2 1/p sp 2 1, line 2: there may be only one p line",
    "v 1 2 3, line 1: expected",
    "PK\3\4\0\0zipped, line 1: this is not UTF-8 text",
    "<?xml version?>, line 1: this is XML",
    "c nothing, the graph is empty"
  })
  void namesTheFileLineAndCause(String lines, String message) throws IOException {
    Path file = file("bad.gr", lines);
    assertThatThrownBy(() -> Dimacs.read(file))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("bad.gr", message);
  }

  @Test
  void refusesCoordinatesThatLeaveAVertexOut() throws IOException {
    Path graph = file("g.gr", "a 1 2 1");
    Path coordinates = file("g.co", "v 1 -73000000 41000000");
    assertThatThrownBy(() -> Dimacs.read(graph, coordinates))
        .hasMessageContainingAll("g.co", "no position for vertex 2");
  }

  @Test
  void readsBackWhatItWroteAcrossManyBuffers() throws IOException {
    Graph graph = Country.generate(200_000, 3);
    DimacsWriter.writeEdges(folder.resolve("g.gr"), graph);
    DimacsWriter.writeCoordinates(folder.resolve("g.co"), graph, graph.coordinates());
    assertThat(Dimacs.read(folder.resolve("g.gr"), folder.resolve("g.co")))
        .usingRecursiveComparison()
        .withEqualsForType(Arrays::equals, int[].class)
        .withEqualsForType(Arrays::equals, long[].class)
        .isEqualTo(graph);
  }
}
