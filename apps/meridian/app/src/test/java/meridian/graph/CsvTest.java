package meridian.graph;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
  private static final List<TrafficRow> CLEAN =
      List.of(new TrafficRow(1, 2, 30), new TrafficRow(2, 1, TrafficRow.CLOSED));

  private static List<TrafficRow> traffic(byte[] bytes) {
    var rows = new ArrayList<TrafficRow>();
    TrafficCsv.readWeights(
        new ByteArrayInputStream(bytes), "t.csv", _ -> {}, (row, _) -> rows.add(row));
    return rows;
  }

  private static List<Origin> origins(byte[] bytes) {
    return OriginsCsv.read(new ByteArrayInputStream(bytes), "o.csv", id -> id < 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,30\n2,1,closed",
        "\uFEFFfrom,to,weight\r\n1,2,30\r\n2,1,closed\r\n",
        "From;To;Weight\n1;2;30\n;;\n2;1;CLOSED\n",
        "\n 1 , 2 , \"30\" \n\n\"2\",1, Closed,\n",
        "1.0,2.0,30.0\n2,1,closed",
        "1\t2\t30\r2\t1\tclosed",
        "from,to,weight,note\n1,2,30,\"Lane 1, shut\nuntil 3, or so\"\n2,1,closed,5\" gap",
        "1,\t2,\t30\n2,\t1,\tclosed",
        "note,weight,to,from\nworks,30,2,1\n,closed,1,2"
      })
  void readsTrafficAsPeopleSaveIt(String text) {
    assertThat(traffic(text.getBytes(UTF_8))).isEqualTo(CLEAN);
  }

  @Test
  void readsUtf16() {
    assertThat(traffic("\uFEFF1\t2\t30\r\n2\t1\tclosed".getBytes(UTF_16LE))).isEqualTo(CLEAN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,2,3/1,2 | line 2: the weight",
        "1,2,3//1,2,1,500 | line 3: expected 3 columns",
        "1,2,-1 | line 1: the weight",
        "1,2,2147483648 | line 1: the weight",
        "1.2E+11,2,3 | line 1: the vertex id",
        "1;2;30.000 | line 1: the weight",
        "1 2 3 | line 1: expected the columns",
        "from,to,speed/1,2,3 | line 1: the header must name",
        "from,to,weight,note/1,2,3,/1,2,20,\"Main Street/2,3,closed,down | starting at line 3",
        "from,to,weight,note/1,2,20,\"/2,3,closed,down/3,4,5,\" | line 2: a quote",
        "note,from,to,weight/\",1,2,20/\",2,3,closed | line 2: a quote"
      })
  void namesTheLineAndCauseOfBadTraffic(String lines, String message) {
    assertThatThrownBy(() -> traffic(lines.replace('/', '\n').getBytes(UTF_8)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("t.csv", message);
  }

  @Test
  void readsSpeedsFromASpreadsheetWithDecimalCommas() {
    var rows = new ArrayList<TrafficCsv.Speed>();
    var in = new ByteArrayInputStream("From Node;To Node;km/h\n1;2;12,5".getBytes(UTF_8));
    TrafficCsv.readSpeeds(in, "s.csv", _ -> {}, (row, _) -> rows.add(row));
    assertThat(rows).containsExactly(new TrafficCsv.Speed(1, 2, 12.5, false));
  }

  @Test
  void onlyASpeedThatCouldBeAThousandIsRefusedForItsComma() {
    assertThat(speeds("1;2;32,125/2;1;50,000")).containsExactly("1,2,32.125", "2,1,50.0");
    assertThatThrownBy(() -> speeds("1;2;1,000")).hasMessageContaining("the speed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"Depot, North\";1;600",
        "Depot, North\t1\t600",
        "\"Depot; North\",1,600",
        "\"Depot, North\";\"1\";\"600\"",
        "Gates 1,2;1",
        "\u672c\u670a;1;600"
      })
  void aSeparatorInTheFirstNameIsPartOfIt(String row) {
    for (byte[] bytes : List.of(row.getBytes(UTF_8), ("\uFEFF" + row).getBytes(UTF_16LE))) {
      assertThat(origins(bytes).getFirst().vertices()).containsExactly(1);
    }
  }

  private static List<String> speeds(String lines) {
    var seen = new ArrayList<String>();
    var in = new ByteArrayInputStream(lines.replace('/', '\n').getBytes(UTF_8));
    TrafficCsv.readSpeeds(in, "s.csv", seen::add, (row, _) -> seen.add(row.toCsv().strip()));
    return seen;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"from,to,speed/1,2,50", "speed_kmh,from_node,to_node/50,1,2", "1,2,50.0,1.5"})
  void readsSpeedsUnderTheUsualHeaders(String lines) {
    assertThat(speeds(lines)).containsExactly("1,2,50.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,2,50d | the speed",
        "1,2,0x1p4 | the speed",
        "from,to,speed_mph/1,2,50 | the header must name",
        "from,to,weight/1,2,50 | the header must name",
        "from,via,to,speed/1,2,3,4 | marks turns",
        "25001,25002,25003,7.5 | turn penalties"
      })
  void refusesWhatOnlyLooksLikeASpeed(String lines, String message) {
    assertThatThrownBy(() -> speeds(lines)).hasMessageContainingAll("line 1", message);
  }

  @Test
  void namesTheColumnsThatItIgnores() {
    assertThat(speeds("from,to,kmh,Expires/1,2,0,2020-01-01").getFirst()).contains("\"expires\"");
  }

  @Test
  void pointsOutNamesThatDifferOnlyInCase() {
    var origins = origins("depots,1,\nport,2,\nDepots,3,".getBytes(UTF_8));
    assertThat(origins).hasSize(3);
    assertThat(OriginsCsv.warnings(origins))
        .singleElement()
        .asString()
        .startsWith("\"depots\" and \"Depots\" are two origins");
  }

  @Test
  void rowsWithOneNameFormASet() {
    var origins = origins("origin,vertex,limit\na,1,\n\"b, c\",2,0\na,3\na,1,".getBytes(UTF_8));
    assertThat(origins).extracting(Origin::name).containsExactly("a", "b, c");
    assertThat(origins.getFirst().vertices()).containsExactly(1, 3);
    assertThat(origins.getFirst().limit()).isEmpty();
    assertThat(origins.getLast().limit()).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a,1,5/a,2,6 | line 2: origin a has another limit on line 1",
        "a,99, | line 1: unknown vertex 99",
        ",1, | line 1: an origin's name",
        "K\u00f6ln,1, | not UTF-8"
      })
  void namesTheLineAndCauseOfBadOrigins(String lines, String message) {
    assertThatThrownBy(() -> origins(lines.replace('/', '\n').getBytes(ISO_8859_1)))
        .hasMessageContainingAll("o.csv", message);
  }
}
