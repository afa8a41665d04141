package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.standins.Ranges;
import java.lang.classfile.ClassFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A check in a tight loop makes it several times slower, and so parks tasks that would fit. These
 * read the code, since times on a busy machine prove nothing.
 */
class CheapChecksTest {
  @TempDir Path folder;

  /** The calls that look at the heap, or make a stream do so, in a method with this body. */
  private List<String> checksIn(String body) {
    String members =
        """
        record At(int x, int y) {} record Link(Object next) {}
        static Object f(String text, List<Integer> list, Map<Object, Integer> map, Object[] all, Consumer<Object> keep, int n) { %s }
        """
            .formatted(body);
    byte[] jar = Sources.rule(folder, members, "", "f(null, null, null, null, null, 0);");
    return ClassFile.of()
        .parse(Rewriter.insert(ProgramJar.open(jar), Set.of(), false).get("P"))
        .methods()
        .stream()
        .filter(method -> method.methodName().equalsString("f"))
        .flatMap(method -> ProgramCode.instructions(method).stream())
        .flatMap(instruction -> MemberRef.usedBy(instruction).stream())
        .map(MemberRef::name)
        .filter(List.of("allocating", "checked")::contains)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n += text.charAt(n) + text.length();",
        "n += list.get(n) + list.size();",
        "n += map.get(n);",
        "n += map.containsKey(new At(n, n)) ? 1 : 0;"
      })
  void aLoopThatKeepsNothingDoesNotLookAtTheHeap(String step) {
    assertThat(checksIn("while (true) { " + step + " }")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "while (true) list.add(n);",
        "while (true) all[n++] = n;",
        "while (true) all[n++] = new At(n, n);",
        "while (true) text += text;",
        "while (true) text = text.concat(text);",
        "while (true) ((Iterable<?>) list).forEach(keep);",
        "Object last = null; while (true) last = new Link(last);",
        "return new At(n, n);",
        "return n;"
      })
  void whateverCanPileUpDoes(String body) {
    assertThat(checksIn(body)).contains("allocating");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IntStream.range(0, n).sum()",
        "LongStream.rangeClosed(0, n).mapToObj(i -> text).count()",
        "IntStream.iterate(0, i -> i < n, i -> i + 1).sum()"
      })
  void aStreamGetsNoStageWhereItsSourceHasChecks(String stream) {
    assertThat(checksIn("return " + stream + ";")).doesNotContain("checked");
  }

  @Test
  void rangesGiveWhatTheJdksGive() {
    for (int count : List.of(-1, 0, 1, 1024, 1025, 70_001)) {
      int from = Integer.MAX_VALUE - 70_001;
      assertThat(Ranges.range(from, from + count).toArray())
          .isEqualTo(IntStream.range(from, from + count).toArray());
      assertThat(Ranges.rangeClosed(from, from + count).skip(1).limit(2000).toArray())
          .isEqualTo(IntStream.rangeClosed(from, from + count).skip(1).limit(2000).toArray());
      assertThat(Ranges.rangeClosed(-5L, count).boxed().sorted().toList())
          .isEqualTo(LongStream.rangeClosed(-5L, count).boxed().toList());
    }
    assertThat(Ranges.range(0L, Long.MAX_VALUE).count()).isEqualTo(Long.MAX_VALUE);
    assertThat(Ranges.range(0, 5000).spliterator().trySplit().estimateSize()).isEqualTo(2500);
  }
}
