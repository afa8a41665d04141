import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/**
 * The scripts' own client of Kafka. It reads one command a line, and ends each answer with OK or
 * FAILED. Bytes are in hex.
 */
public class ConnectorsClient {
  static final HexFormat HEX = HexFormat.of();

  public static void main(String[] args) throws Exception {
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = in.readLine()) != null; ) {
      Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", args[0]));
      try (Admin admin = Admin.create(settings)) {
        act(settings, admin, line.split(" "));
        System.out.println("OK");
      } catch (Exception e) {
        System.out.println("FAILED " + e.toString().replace('\n', ' '));
      }
    }
  }

  static void act(Map<String, Object> settings, Admin admin, String[] w) throws Exception {
    switch (w[0]) {
      case "create" -> {
        Map<String, String> configs = new HashMap<>();
        for (int i = 3; i < w.length; i++) configs.put(w[i].split("=")[0], w[i].split("=")[1]);
        admin
            .createTopics(
                List.of(
                    new NewTopic(w[1], Optional.of(Integer.parseInt(w[2])), Optional.empty())
                        .configs(configs)))
            .all()
            .get();
      }
      case "create-on" ->
          admin
              .createTopics(List.of(new NewTopic(w[1], Map.of(0, List.of(Integer.parseInt(w[2]))))))
              .all()
              .get();
      case "brokers" -> System.out.println(admin.describeCluster().nodes().get().size());
      case "delete" -> admin.deleteTopics(List.of(w[1])).all().get();
      case "forget" -> admin.deleteConsumerGroups(List.of(w[1])).all().get();
      case "reset" ->
          admin
              .alterConsumerGroupOffsets(
                  w[1],
                  Map.of(new TopicPartition(w[2], 0), new OffsetAndMetadata(Long.parseLong(w[3]))))
              .all()
              .get();
      case "committed" ->
          System.out.println(
              admin
                  .listConsumerGroupOffsets(w[1])
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .values()
                  .stream()
                  .mapToLong(it -> it.offset())
                  .sum());
      case "produce" -> {
        settings.put("max.request.size", 30 << 20);
        try (var out =
            new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
          var sent = new ArrayList<java.util.concurrent.Future<RecordMetadata>>();
          for (int i = 2; i < w.length; i++)
            sent.add(
                out.send(
                    new ProducerRecord<>(
                        w[1],
                        ("k" + w[i].substring(0, w[i].indexOf(':') + 1)).getBytes(UTF_8),
                        HEX.parseHex(w[i].substring(w[i].indexOf(':') + 1)))));
          for (var it : sent) it.get();
        }
      }
      case "grow" ->
          admin
              .createPartitions(Map.of(w[1], NewPartitions.increaseTo(Integer.parseInt(w[2]))))
              .all()
              .get();
      case "setting" ->
          admin
              .describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, w[1])))
              .all()
              .get()
              .values()
              .forEach(it -> System.out.println(it.get(w[2]).value()));
      case "send" -> { // send TOPIC plain|commit|abort PARTITION:KEY:VALUE..., where an empty
                       // partition is Kafka's choice and "-" is no value.
        boolean plain = w[2].equals("plain");
        if (!plain) settings.put("transactional.id", "t");
        try (var out =
            new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
          if (!plain) {
            out.initTransactions();
            out.beginTransaction();
          }
          var sent = new ArrayList<java.util.concurrent.Future<RecordMetadata>>();
          for (int i = 3; i < w.length; i++) {
            String[] p = w[i].split(":", 3);
            sent.add(
                out.send(
                    new ProducerRecord<>(
                        w[1],
                        p[0].isEmpty() ? null : Integer.valueOf(p[0]),
                        p[1].getBytes(UTF_8),
                        p[2].equals("-") ? null : HEX.parseHex(p[2]))));
          }
          for (var it : sent) it.get();
          if (w[2].equals("commit")) out.commitTransaction();
          if (w[2].equals("abort")) out.abortTransaction();
        }
      }
      case "flood" -> {
        String pattern = new String(HEX.parseHex(w[3]), UTF_8);
        settings.put("batch.size", 100_000);
        try (var out =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
          var sent = new ArrayList<java.util.concurrent.Future<RecordMetadata>>();
          for (int i = 0; i < Integer.parseInt(w[2]); i++)
            sent.add(
                out.send(
                    new ProducerRecord<>(
                        w[1], "" + i % 1000, pattern.replace("KEY", "" + i % 1000))));
          for (var it : sent) it.get();
        }
      }
      case "dump" -> {
        if (!admin.listTopics().names().get().contains(w[1])) return;
        settings.putAll(
            Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                20));
        try (var in =
            new KafkaConsumer<>(
                settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
          in.assign(
              in.partitionsFor(w[1]).stream()
                  .map(it -> new TopicPartition(w[1], it.partition()))
                  .toList());
          var ends = in.endOffsets(in.assignment());
          while (ends.entrySet().stream()
              .anyMatch(it -> in.position(it.getKey()) < it.getValue())) {
            for (var record : in.poll(Duration.ofMillis(100))) {
              var line = new StringBuilder(hex(record.key()) + " " + hex(record.value()));
              record.headers().forEach(it -> line.append(' ').append(hex(it.value())));
              System.out.println(line);
            }
          }
        }
      }
      default -> throw new IllegalArgumentException(w[0]);
    }
  }

  static String hex(byte[] bytes) {
    return bytes == null ? "" : HEX.formatHex(bytes);
  }
}
