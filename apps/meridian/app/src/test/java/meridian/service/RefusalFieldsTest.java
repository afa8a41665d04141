package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RefusalFieldsTest {
  @Test
  void theFieldsCountWhateverTheMessageSays() {
    JsonNode late = json("{'cause': 'late', 'late_ms': '12345', 'message': 'add nodes or memory'}");

    assertThat(RefusalFields.lateMillis(late)).hasValue(12_345);
    assertThat(RefusalFields.lacksRoom(late)).isFalse();
    assertThat(RefusalFields.lacksRoom(json("{'cause': 'no_room', 'message': 'full'}"))).isTrue();
  }

  private static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }
}
