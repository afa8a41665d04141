import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.util.*;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.resource.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** The client of topics.py. It answers each line with a number, and ends on a failure. */
public class Topics {
  public static void main(String[] args) throws Exception {
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Map<String, Object> settings = Map.of("bootstrap.servers", args[0]);
    try (Admin admin = Admin.create(settings)) {
      for (String line; (line = in.readLine()) != null; ) {
        String[] words = line.split(" ");
        String name = words[1];
        long answer = 0;
        switch (words[0]) {
          case "create" -> create(admin, words);
          case "create-on" -> {
            var brokers = Map.of(0, List.of(Integer.parseInt(words[2])));
            admin.createTopics(List.of(new NewTopic(name, brokers))).all().get();
          }
          case "delete" -> admin.deleteTopics(List.of(name)).all().get();
          case "rewind" -> {
            var start = Map.of(new TopicPartition(words[2], 0), new OffsetAndMetadata(0));
            admin.alterConsumerGroupOffsets(name, start).all().get();
          }
          case "grow" -> {
            var count = NewPartitions.increaseTo(Integer.parseInt(words[2]));
            admin.createPartitions(Map.of(name, count)).all().get();
          }
          case "forbid-writes" -> forbidWrites(admin, name);
          case "committed" -> {
            var offsets = admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata();
            answer = offsets.get().values().stream().mapToLong(it -> it.offset()).sum();
          }
          case "set-offset" -> {
            var offset = new OffsetAndMetadata(Long.parseLong(words[2]));
            var offsets = Map.of(new TopicPartition(name, 0), offset);
            admin.alterConsumerGroupOffsets(name, offsets).all().get();
          }
          case "send" -> send(new HashMap<>(settings), words);
          default -> throw new IllegalArgumentException(words[0]);
        }
        System.out.println(answer);
      }
    }
  }

  static void create(Admin admin, String[] words) throws Exception {
    Map<String, String> configs = new HashMap<>();
    for (int i = 3; i < words.length; i++) {
      String[] pair = words[i].split("=");
      configs.put(pair[0], pair[1]);
    }
    var topic = new NewTopic(words[1], Integer.parseInt(words[2]), (short) 1);
    admin.createTopics(List.of(topic.configs(configs))).all().get();
  }

  static void forbidWrites(Admin admin, String name) throws Exception {
    var topic = new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
    var all = new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW);
    var but = new AccessControlEntry("User:*", "*", AclOperation.WRITE, AclPermissionType.DENY);
    admin.createAcls(List.of(new AclBinding(topic, all), new AclBinding(topic, but))).all().get();
  }

  /** send TOPIC plain|commit|abort|open PARTITION:MILLIS:KEY:HEX... */
  static void send(Map<String, Object> settings, String[] words) throws Exception {
    boolean isPlain = words[2].equals("plain");
    if (!isPlain) settings.put("transactional.id", "topics");
    settings.put("max.in.flight.requests.per.connection", 1);
    var out = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    if (!isPlain) {
      out.initTransactions();
      out.beginTransaction();
    }
    var sent = new ArrayList<Future<RecordMetadata>>();
    for (int i = 3; i < words.length; i++) {
      String[] parts = words[i].split(":");
      int partition = Integer.parseInt(parts[0]);
      long millis = Long.parseLong(parts[1]);
      var value = new String(HexFormat.of().parseHex(parts[3]), UTF_8);
      sent.add(out.send(new ProducerRecord<>(words[1], partition, millis, parts[2], value)));
    }
    for (var it : sent) it.get();
    if (words[2].equals("commit")) out.commitTransaction();
    if (words[2].equals("abort")) out.abortTransaction();
    if (!words[2].equals("open")) out.close();
  }
}
