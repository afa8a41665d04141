package meridian.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.topics.RecordBatch;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class TopicRequestTest {
  private static TopicRequest request(boolean speeds, String... values) {
    var records =
        IntStream.range(0, values.length)
            .mapToObj(i ->
                new ConsumerRecord<byte[], byte[]>(
                    "t", 0, 10L + i, null, values[i] == null ? null : values[i].getBytes(UTF_8)))
            .toList();
    return new TopicRequest(new RecordBatch(10, 100, records), speeds, false, _ -> {});
  }

  @Test
  void aBadRecordGivesNoRowAndCostsItsNeighboursNothing() {
    TopicRequest request =
        request(
            false,
            "1,2,3",
            "1,2,-1\n",
            "2,3,closed\n",
            "4,5,6\n4,5",
            null,
            "1,2,\"7",
            "to;from;weight\n8;7;1\n9;8;2",
            "5,6,7");

    assertThat(request.body()).isEqualTo("1,2,3\n2,3,closed\n7,8,1\n8,9,2\n5,6,7\n");
    request.note(
        JsonMapper.shared()
            .readTree(
                "{\"rejected\":[{\"row\":2,\"reason\":\"a\"},{\"row\":4,\"reason\":\"b\"}]}"));
    assertThat(request.rejections())
        .extracting(it -> it.record().offset())
        .containsExactly(11L, 12L, 13L, 14L, 15L, 16L);
    assertThat(request.rejections().getLast().cause()).isEqualTo("line 3 is rejected: b");
    assertThat(request.batch.end()).isEqualTo(100);
  }

  @Test
  void noRecordIsReadUnderTheHeaderOfAnother() {
    TopicRequest request =
        request(
            true, "1,2,30", "from,to,speed,observed_at\n2,3,40,1700000000", "3,4,50,9", "4,5,60");

    assertThat(request.body())
        .isEqualTo("from,to,km/h,observed_at\n1,2,30.0\n2,3,40.0,1700000000.000\n");
    assertThat(request.batch.end()).isEqualTo(12);
    assertThat(request.batch.records()).hasSize(2);
  }
}
