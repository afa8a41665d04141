package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.node.Ran;
import java.util.LinkedHashMap;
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
