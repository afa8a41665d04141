import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * SERVERS TOPIC PARTITIONS RECORDS CHARACTERS COMPRESSION: makes a topic, and fills it with
 * documents of log lines.
 */
public class Fill {
  public static void main(String[] a) throws Exception {
    int partitions = Integer.parseInt(a[2]), size = Integer.parseInt(a[4]);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", a[0]))) {
      admin.createTopics(List.of(new NewTopic(a[1], partitions, (short) 1))).all().get();
    }
    Thread.sleep(1000 + 20 * partitions);
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            a[0],
            "compression.type",
            a[5],
            "batch.size",
            65536,
            "linger.ms",
            50);
    var random = new Random(1);
    try (var out = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int id = 0; id < Integer.parseInt(a[3]); id++) {
        var text = new StringBuilder();
        while (text.length() < size)
          text.append(
              "<reading unit='celsius' status='normal' value='" + random.nextInt(30) + "'/>");
        String value = "{\"id\":" + id + ",\"text\":\"" + text.substring(0, size) + "\"}";
        out.send(
            new ProducerRecord<>(a[1], id % partitions, null, value),
            (_, e) -> {
              if (e != null) {
                e.printStackTrace();
                Runtime.getRuntime().halt(1);
              }
            });
      }
    }
  }
}
