package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.node.Ran;
import blackboard.node.data.TupleJson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value is read back as it was written, or refused. HTTP and the commands share the code. */
class JsonTest extends OnCluster {
  private static final String PLAIN =
      "id=1 small=0 ratio=0.0 size=0.0 letter='a' bytes='' letters='' series=[] shares={} counts={}"
          + " ids=[] colour='RED' price={'cents':1,'note':null} score={'name':'ann','points':7}"
          + " limit=null mark=null twice=null";

  private static String space;

  @BeforeAll
  static void deployOddities() {
    space = "--space=" + deploy(new Oddities()).spec().name();
  }

  @AfterEach
  void clear() {
    Ran.on(nodes.path(), Stream.of("take", space, "Sample"));
  }

  private static String sample(String field, String value) {
    Map<String, String> fields = new LinkedHashMap<>();
    for (String pair : PLAIN.split(" ", -1)) {
      fields.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
    }
    fields.put(field, value);
    return fields.entrySet().stream()
        .map(each -> "'" + each.getKey() + "':" + each.getValue())
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String throughTheSpace(String sample) {
    run(0, "write", space, "Sample", sample);
    return run(0, "take", space, "Sample");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      quoteCharacter = '`',
      textBlock =
          """
          small = -128
          ratio = 7.038531E-26
          ratio = 'NaN'
          size = -0.0
          size = '-Infinity'
          bytes = 'AQL/'
          letters = 'ab'
          series = [1.5,'Infinity']
          shares = {'-1':0.5}
          mark = ['Colour','RED']
          mark = {'@type':'Dot'}
          mark = {'@type':'Card.Paid','n':1}
          mark = {'@type':'Cash.Paid','n':1}
          twice = 'x'
          twice = {'@present':null}
          """)
  void aValueComesBackAsItWent(String field, String value) {
    assertThat(throughTheSpace(sample(field, value))).isEqualTo(sample(field, value));
  }

  @Test
  void aLongKeyOfAMapComesBackAsItWent() {
    String sample = sample("counts", "{'" + "k".repeat(60_000) + "':1}");
    assertThat(throughTheSpace(sample)).isEqualTo(sample);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      quoteCharacter = '`',
      textBlock =
          """
          bytes = [1,2,-1] = 'AQL/'
          letters = ['a','b'] = 'ab'
          size = 3 = 3.0
          price = {'cents':2} = {'cents':2,'note':null}
          mark = {'n':1,'@type':'Card.Paid'} = {'@type':'Card.Paid','n':1}
          """)
  void someValuesHaveASecondSpelling(String field, String value, String usual) {
    assertThat(throughTheSpace(sample(field, value))).isEqualTo(sample(field, usual));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      quoteCharacter = '`',
      textBlock =
          """
          small > 200
          ratio > 1e39
          size > 1e400
          size > '1.5'
          letter > 97
          letter > 'ab'
          bytes > [200]
          series > '12345678901='
          series > ''
          series > [1e400]
          shares > {'200':0.5}
          shares > {'1':0.5,'01':0.5}
          ids > ['EjRWeBI0EjQSNBI0VniQEg==']
          ids > ['1-1-1-1-1']
          colour > ' RED'
          price > 19.9
          limit > ' '
          mark > ['Dot']
          mark > {'@type':'Paid','n':1}
          mark > {'n':1}
          """)
  void aValueThatWouldChangeIsRefused(String field, String value) {
    assertThat(run(1, "write", space, "Sample", sample(field, value)))
        .contains("Sample 1, field " + field);
    run(3, "take", space, "Sample");
  }

  record Echo(String text) {}

  record Echoing() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Echo.class, rules.hashed(String.class), Echo::text);
      rules.query(Echo.class, (asked, _) -> asked.text());
    }
  }

  @Test
  void aQuestionIsDecodedAsATupleIs() {
    var space = deploy(new Echoing()).async();
    var json = new TupleJson(space);
    String question = "{\"text\":\"M\u00fcller\"}";
    assertThatThrownBy(
            () -> json.question("Echo", question.getBytes(ISO_8859_1)).apply(space.schema()))
        .hasMessageContaining("UTF-8");
    for (byte[] saved : List.of(question.getBytes(UTF_16), ("\uFEFF" + question).getBytes(UTF_8))) {
      assertThat(json.question("Echo", saved).apply(space.schema()))
          .hasToString("Echo[text=M\u00fcller]");
    }
  }

  /** The JVM gives U+FFFD for each byte of an argument that it cannot decode. */
  @Test
  void anArgumentThatWasNotTextIsRefused() {
    String echoes = "--space=" + deploy(new Echoing()).spec().name();
    assertThat(run(1, "take", echoes, "Echo", "text=M\uFFFDller")).contains("not valid text");
    assertThat(run(1, "write", echoes, "--once=\uFFFD", "Echo", "{'text':''}"))
        .contains("not valid text");
    run(3, "take", echoes, "Echo");
  }

  @Test
  void aMatchThatCannotBeMeantTakesNothing() {
    run(0, "write", space, "Sample", sample("small", "-56"));
    assertThat(run(1, "take", space, "Sample", "small=200")).contains("Sample.small");
    run(2, "take", space, "Sample", "id=2", "id=1");
    run(2, "explain", space, "Sample", "id=2", "id=1");
    run(0, "take", space, "Sample", "small=-56");
  }

  @Test
  void anAnswerNamesItsCases() {
    assertThat(run(0, "query", space, "Marks"))
        .isEqualTo("[{'@type':'Dot'},{'@type':'Cash.Paid','n':1}]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      quoteCharacter = '`',
      value = {"{'id':1,'tags':[null]}", "{'id':10,'tags':[]}"})
  void aMistakeLateInALongInputWritesNothing(String mistake) {
    String input = "{'id':1,'tags':[]}\n".repeat(100_000) + mistake;
    assertThat(runOn(input, 1, "write", space, "Slot")).contains("Slot 100001");
    assertThat(run(0, "count", space, "Slot")).isEqualTo("0");
  }
}
