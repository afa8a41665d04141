package blackboard.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TargetTest {
  private static final List<String> PARTS =
      List.of("a", "b", "ab", "=", "&", "&a=", "&b=1", "?", ";", "/", "+", "#", "%41");

  @Test
  void readsWhatNettyDoes() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      var text = new StringBuilder(random.nextInt(10) == 0 ? "/p" : "/p?");
      int pairs = random.nextInt(12);
      for (int n = 0; n < pairs; n++) text.append(n == 0 ? "n" : "&n").append(n).append("=v");
      random.ints(random.nextInt(5), 0, PARTS.size()).forEach(n -> text.append(PARTS.get(n)));
      compare(text.toString());
    }
  }

  private static void compare(String text) {
    var netty = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(text);
    var target = new Target(text);
    assertThat(target.path()).as(text).isEqualTo(netty.rawPath());
    assertThat(target.value("absent")).isNull();
    List<String> names = new ArrayList<>();
    if (netty.parameters().values().stream().anyMatch(values -> values.size() > 1)) {
      assertThatThrownBy(() -> target.forEachName(names::add), text).hasMessageContaining("once");
      return;
    }
    target.forEachName(names::add);
    assertThat(names).as(text).containsExactlyElementsOf(netty.parameters().keySet());
    for (String name : names) {
      assertThat(target.value(name)).as(text).isEqualTo(netty.parameters().get(name).getFirst());
    }
  }
}
