package meridian.graph;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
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
        "from,to,weight,note,lanes,id\n1,2,30,\"Shut:\nlanes 1, 2, 3\n52.5, 13.4\n2\",3,7\n2,1,closed",
        "note,from,to,weight\r\n\"Lane 1\r\n\r\nshut\",1,2,30\r\n\"\"\"\",2,1,closed",
        "\"Road,\nname\";from;to;weight\nA1;1;2;30\nA1;2;1;closed",
        "from\u00a0node,to,weight\n\u00a01 \u00a0,2,30\n2,1,closed",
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
        "from,to,weight,note/1,2,3,/1,2,20,\"Main Street/2,3,closed,down | line 3: a quote",
        "from,to,weight,note/1,2,3,//1,2,20,\"Main Street | line 4: ",
        "from,to,weight,note/1,2,3,/1,2,20,\"Main\" Street/1,2,3, | line 3: ",
        "from,to,weight,note/1,2,20,\"Main Street/1,2,20,\"Main Street\" | line 2: a quote",
        "from,to,weight,note/1.0,2.0,20,\"/2.0,3.0,closed,\" | line 2: a quote",
        "from,to,weight,note/1,2,20,\"/2,\t3,fast,\" | line 2: a quote",
        "road,note,from,to,weight/\"a, b\",\",1.0,2.0,closed/c,\",2,3,4 | line 2: a quote",
        "road,from,to,weight,\"note/a,1.0,2.0,closed,\"/b,2,3,4, | line 1: a quote",
        "from,to,weight,note/1,2,20,\"/2,3,closed,down/3,4,5,\" | line 2: a quote",
        "note,from,to,weight/\",1,2,20/\",2,3,closed | line 2: a quote"
      })
  void namesTheLineAndCauseOfBadTraffic(String lines, String message) {
    assertThatThrownBy(() -> traffic(lines.replace('/', '\n').getBytes(UTF_8)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("t.csv", message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "from,to,weight,note\n1.0,2.0,30,\n2.0,1.0,closed,a\n",
        "a;b;from;to;weight\r\n;\"c; d\";1;2;30\r\n;;2;1;closed",
        "from\ta\tto\tweight\tb\n1\t\t2\t30\t\n\"2\"\t\t1\tclosed\t",
        "1,2,30,\n2,1,closed,"
      })
  void twoStrayQuotesAnywhereGiveTheCleanRowsOrALine(String clean) {
    assertThat(traffic(clean.getBytes(UTF_8))).isEqualTo(CLEAN);
    for (int first = 0; first <= clean.length(); first++) {
      for (int second = first; second <= clean.length(); second++) {
        String text = new StringBuilder(clean).insert(second, '"').insert(first, '"').toString();
        try {
          assertThat(traffic(text.getBytes(UTF_8))).as(text).isEqualTo(CLEAN);
        } catch (BadInputException e) {
          assertThat(e).as(text).hasMessageStartingWith("t.csv, line ");
        }
      }
    }
  }

  /** A feed that has paused: to read on would be to wait. */
  private static InputStream feed(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8)) {
      @Override
      public synchronized int read(byte[] into, int offset, int length) {
        if (available() == 0) {
          throw new IllegalStateException("waited for more");
        }
        return super.read(into, offset, length);
      }
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "from,to,weight,note\n1,2,60,\"Main Street\n2,3,closed,accident\n",
        "note,from,to,weight\n\"Main Street,1,2,60\naccident,2,3,closed\n",
        "note;from;to;\"weight\naccident;2;3;closed\n",
        "\"1;2;60\r2;3;closed\r"
      })
  void aFeedStopsAtTheFirstRowThatAQuoteTakesIn(String text) {
    assertThatThrownBy(() -> TrafficCsv.readWeights(feed(text), "-", _ -> {}, (_, _) -> {}))
        .hasMessageContaining(": a quote on this line");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r", "\r\n"})
  void aFeedsRowIsHandedOverWhenItsLineEnds(String end) {
    var lines = new ArrayList<Long>();
    var in = feed("1,2,30" + end + end + "2,1,closed" + end);
    assertThatThrownBy(() -> TrafficCsv.readWeights(in, "-", _ -> {}, (_, at) -> lines.add(at)))
        .hasMessageContaining("waited for more");
    assertThat(lines).containsExactly(1L, 3L);
  }

  @Test
  void aLineWithoutEndIsRefused() {
    assertThatThrownBy(() -> traffic(("1,2,3\n" + "x".repeat(17 << 20)).getBytes(UTF_8)))
        .hasMessageContaining("t.csv, line 2: ");
  }

  @Test
  void aDecimalCommaAfterQuotedIdsIsNoSeparator() {
    assertThat(speeds("\"1\";\"2\";30,5")).containsExactly("1,2,30.5");
    assertThat(speeds("\"1\"\t\"2\"\t30,5")).containsExactly("1,2,30.5");
    assertThat(speeds("1.0;2.0;30,5")).containsExactly("1,2,30.5");
  }

  /** Each cell is split in turn, as an unquoted comma would, under each order of the columns. */
  @Test
  void aSplitCellNeverChangesWhatARowSays() {
    var random = new Random(1);
    var cells =
        new ArrayList<>(List.of("from=1", "to=2", "speed=40", "place=7", "observed_at=1700000000"));
    for (int round = 0; round < 500; round++) {
      Collections.shuffle(cells, random);
      String header = String.join(",", cells).replaceAll("=\\d+", "") + "\n";
      String row = String.join(",", cells);
      for (String split :
          List.of(
              row.replace("place=7", "place=7,1600000000"),
              row.replace("=40", "=40,5"),
              row.replace("=40", "=40,5").replace("=7", "="),
              row.replace("=40", "=40,5").replace("=1700000000", "="))) {
        String text = header + split.replaceAll("\\w+=", "");
        if (split.endsWith("1600000000")
            && header.endsWith("place\n")
            && catchThrowable(() -> speeds(text)) == null) {
          assertThat(speeds(text)).isEqualTo(speeds(header + row.replaceAll("\\w+=", "")));
        } else {
          assertThatThrownBy(() -> speeds(text), text).isInstanceOf(BadInputException.class);
        }
      }
    }
  }

  @Test
  void aSplitNoteTurnsNoClosureIntoAWeight() {
    byte[] text = "from,to,place,weight,source\n1,2,Via Roma, 12,closed,\n".getBytes(UTF_8);
    assertThatThrownBy(() -> traffic(text)).hasMessageContaining("expected 5 columns");
    assertThat(traffic("id,from,to,weight\n1,1,2,700,\n".getBytes(UTF_8))).hasSize(1);
  }

  @Test
  void aQuotedSpeedHidesNoJoinedRows() {
    assertThatThrownBy(() -> TrafficCsv.refuseJoinedSpeeds("1,2,202,3,\"12,5\"".getBytes(UTF_8)))
        .hasMessageContaining("no line end");
  }

  @Test
  void aSplitNoteIsRefusedThoughTheLastCellIsEmpty() {
    assertThatThrownBy(() -> speeds("from;to;note;speed;source/1;2;lanes 1;2;55.5;"))
        .hasMessageContaining("expected 5 columns");
    assertThat(traffic("id,from,to,weight\n1,1,2,700,\n".getBytes(UTF_8))).hasSize(1);
  }

  @Test
  void aQuotedCommentIsNoSecondRow() {
    assertThat(
            catchThrowable(
                () -> TrafficCsv.refuseJoinedSpeeds("1,2,50,1,\"jam,slow\"".getBytes(UTF_8))))
        .isNull();
  }

  @Test
  void aSeparatorAtTheEndOfATimedRowIsHarmless() {
    String rows = "from,to,speed,observed_at\n1,2,40,1700000000";
    assertThat(speeds(rows + ",")).isEqualTo(speeds(rows));
  }

  @ParameterizedTest
  @ValueSource(strings = {"12", "2027", "46395", "20270108", "1970-01-02T00:00:00Z"})
  void aNumberThatIsNoRecentTimeIsRefused(String time) {
    assertThatThrownBy(() -> Timestamps.observedMillis(time))
        .hasMessageContaining("before the year 2000");
  }

  @ParameterizedTest
  @CsvSource({
    "2024-01-08T14:30:00.123456789012Z, 2024-01-08T14:30:00.123Z",
    "2017-01-01T00:59:60.5+01:00, 2016-12-31T23:59:59.999Z"
  })
  void anyTimeOfRfc3339IsRead(String time, Instant meant) {
    assertThat(Timestamps.observedMillis(time)).isEqualTo(meant.toEpochMilli());
  }

  @Test
  void cellsBeyondOsrmsAreReportedOnce() {
    List<String> warnings = new ArrayList<>();
    for (String rows : List.of("1,2,30,1.5,note\n", "1,2,30,2,3,40\n4,5,30,5,6,40\n")) {
      TrafficCsv.readSpeeds(
          new ByteArrayInputStream(rows.getBytes(UTF_8)),
          "s.csv",
          false,
          warnings::add,
          (_, _) -> {});
    }
    assertThat(warnings).singleElement().asString().contains("line 1 has 6 cells");
  }

  @Test
  void aNameKeepsItsNoBreakSpaces() {
    var origins = origins("\u00a0Gare\u00a01\u00a0,1,\nGare 1,2,".getBytes(UTF_8));
    assertThat(origins).extracting(Origin::name).containsExactly("Gare\u00a01", "Gare 1");
    assertThat(OriginsCsv.warnings(origins)).hasSize(1);
  }

  @Test
  void readsSpeedsFromASpreadsheetWithDecimalCommas() {
    var rows = new ArrayList<TrafficCsv.Speed>();
    var in = new ByteArrayInputStream("From Node;To Node;km/h\n1;2;12,5".getBytes(UTF_8));
    TrafficCsv.readSpeeds(in, "s.csv", false, _ -> {}, (row, _) -> rows.add(row));
    assertThat(rows).containsExactly(new TrafficCsv.Speed(1, 2, 12.5, false, 0));
  }

  @Test
  void plainLinesReadJustAsPaddedOnesDo() {
    var random = new Random(1);
    var text = new StringBuilder();
    for (int i = 0; i < 5000; i++) {
      String speed =
          BigDecimal.valueOf(random.nextInt(1_000_000_000), 6 + random.nextInt(12)).toPlainString();
      text.append("%d,%d,%s".formatted(random.nextLong() >>> (1 + random.nextInt(60)), i, speed));
      text.append(List.of("\n", "\r\n", "\r", "\n\n", ",\n").get(random.nextInt(5)));
    }
    List<List<String>> readings = new ArrayList<>();
    for (String form : List.of(text.toString(), text.toString().replaceAll(",(?=\\d)", " ,+"))) {
      List<String> rows = new ArrayList<>();
      TrafficCsv.readSpeeds(
          new ByteArrayInputStream(form.getBytes(UTF_8)),
          "s.csv",
          false,
          _ -> {},
          (row, line) -> rows.add(line + ": " + row));
      readings.add(rows);
    }
    assertThat(readings.getFirst()).hasSize(5000).isEqualTo(readings.getLast());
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
        "\"Lines 3;4;5\",1,600",
        "\"Gates 2,3,4\"\t1\t600",
        "Gates 1,2,3;1;600",
        "12\" pipe, North;1;600",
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
    TrafficCsv.readSpeeds(
        in,
        "s.csv",
        false,
        seen::add,
        (row, _) -> {
          var text = new StringBuilder();
          row.appendTo(text);
          seen.add(text.toString().strip());
        });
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "from,to,speed/1,2,0,5",
        "from,to,speed,note/1,2,0,5,jam",
        "from,to,street,speed/1,2,Main St, 12,50"
      })
  void aRowWithMoreCellsThanItsHeaderIsRefusedIfItsSpeedIsInDoubt(String lines) {
    assertThatThrownBy(() -> speeds(lines)).hasMessageContainingAll("line 2", "expected");
    assertThat(speeds("from,to,speed/1,2,50,0.8,jam")).containsExactly("1,2,50.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"3,4x", "x3,4", ",4"})
  void twoStrayQuotesHideNoRowWithAMalformedId(String ids) {
    String text = "from,to,weight,note\n1,2,30,\"\n" + ids + ",closed,\"\n";
    assertThatThrownBy(() -> traffic(text.getBytes(UTF_8))).hasMessageContaining("a quote");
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
        "origin,vertex,limit,note/a,1.0,,\"/b,2.0,,\" | line 2: a quote",
        "a,99, | line 1: unknown vertex 99",
        ",1, | line 1: an origin's name",
        "K\u00f6ln,1, | not UTF-8"
      })
  void namesTheLineAndCauseOfBadOrigins(String lines, String message) {
    assertThatThrownBy(() -> origins(lines.replace('/', '\n').getBytes(ISO_8859_1)))
        .hasMessageContainingAll("o.csv", message);
  }
}
