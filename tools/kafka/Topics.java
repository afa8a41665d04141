import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The checks' own client of Kafka: SERVERS VERB NAME [NUMBER [WORD...]]. A record is a line with tabs. */
public class Topics {
  public static void main(String[] args) throws Exception {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", args[0]));
    String name = args[2];
    switch (args[1]) {
      case "produce" -> produce(settings, name);
      case "compress", "produce-in-turn" -> {
        if (args[1].equals("compress")) settings.put("compression.type", "zstd");
        // A new partition that misses a first batch and takes the second refuses the first for good.
        settings.put("max.in.flight.requests.per.connection", 1);
        produce(settings, name);
      }
      case "transact" -> transact(settings, name);
      case "dump" -> dump(settings, name, Long.parseLong(args[3]));
      default -> {
        var words = Arrays.asList(args).subList(4, args.length);
        administer(settings, args[1], name, Integer.parseInt(args[3]), words);
      }
    }
  }

  private static void administer(
      Map<String, Object> settings, String verb, String name, int number, List<String> words)
      throws Exception {
    try (Admin admin = Admin.create(settings)) {
      var all = Map.of(new TopicPartition(name, number), RecordsToDelete.beforeOffset(-1));
      switch (verb) {
        case "create" -> {
          var topics = Stream.of(name.split(",")).map(it -> new NewTopic(it, number, (short) 1));
          admin.createTopics(topics.toList()).all().get();
        }
        case "watch-group", "watch-topic" -> {
          for (long sum = 0; sum < number; Thread.sleep(100)) {
            sum = verb.equals("watch-group") ? committed(admin, name) : written(admin, name);
            System.out.println(sum);
          }
        }
        case "create-on" -> {
          var replicas = words.stream().map(Integer::valueOf).toList();
          Map<Integer, List<Integer>> places = new HashMap<>();
          for (int partition = 0; partition < number; partition++) places.put(partition, replicas);
          admin.createTopics(List.of(new NewTopic(name, places))).all().get();
        }
        case "committed" -> System.out.println(committed(admin, name));
        case "count-brokers" -> System.out.println(admin.describeCluster().nodes().get().size());
        case "delete" -> admin.deleteTopics(List.of(name)).all().get();
        case "empty" -> admin.deleteRecords(all).all().get();
        case "grow" ->
            admin.createPartitions(Map.of(name, NewPartitions.increaseTo(number))).all().get();
        case "configure" -> {
          var changes =
              words.stream()
                  .map(it -> it.split("="))
                  .map(it -> new ConfigEntry(it[0], it[1]))
                  .map(it -> new AlterConfigOp(it, AlterConfigOp.OpType.SET));
          var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
          admin.incrementalAlterConfigs(Map.of(topic, changes.toList())).all().get();
        }
        case "allow-only" -> {
          var topic = new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
          var rights =
              words.stream()
                  .map(AclOperation::fromString)
                  .map(it -> new AccessControlEntry("User:test", "*", it, AclPermissionType.ALLOW));
          admin.createAcls(rights.map(it -> new AclBinding(topic, it)).toList()).all().get();
        }
        case "await-no-producers" -> {
          var id = new TopicPartition(name, 0);
          while (!admin.describeProducers(List.of(id)).partitionResult(id).get().activeProducers().isEmpty()) {
            Thread.sleep(100);
          }
        }
        case "quota" -> {
          var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, name));
          var rate = new ClientQuotaAlteration.Op("producer_byte_rate", (double) number);
          admin.alterClientQuotas(List.of(new ClientQuotaAlteration(client, List.of(rate)))).all().get();
        }
        case "setting" -> {
          var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
          var found = admin.describeConfigs(List.of(topic)).all().get().get(topic);
          System.out.println(found.get(words.getFirst()).value());
        }
        case "await-note" -> {
          while (admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata().get().values().stream().allMatch(it -> it.metadata().isEmpty())) {
            Thread.sleep(100);
          }
        }
        case "forget-group" -> {
          awaitEmpty(admin, name);
          admin.deleteConsumerGroups(List.of(name)).all().get();
        }
        case "reset-group" -> {
          awaitEmpty(admin, name);
          var offset = Map.of(new TopicPartition(words.getFirst(), 0), new OffsetAndMetadata(number));
          admin.alterConsumerGroupOffsets(name, offset).all().get();
        }
        default -> throw new IllegalArgumentException(verb);
      }
    }
  }

  private static void awaitEmpty(Admin admin, String group) throws Exception {
    if (admin.listGroups().all().get().stream().noneMatch(it -> it.groupId().equals(group))) return;
    while (!admin.describeConsumerGroups(List.of(group)).all().get().get(group).members().isEmpty()) {
      Thread.sleep(100);
    }
  }

  private static long committed(Admin admin, String group) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
    return offsets.values().stream().mapToLong(it -> it.offset()).sum();
  }

  /** This counts the markers of transactions too, which are about a thousandth. */
  private static long written(Admin admin, String topic) throws Exception {
    Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
    var found = admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
    for (var it : found.partitions()) {
      ends.put(new TopicPartition(topic, it.partition()), OffsetSpec.latest());
    }
    return admin.listOffsets(ends).all().get().values().stream().mapToLong(it -> it.offset()).sum();
  }

  /** Sends standard input, through any outage. */
  private static void produce(Map<String, Object> settings, String topic) {
    settings.putAll(Map.of("delivery.timeout.ms", 86_400_000, "max.block.ms", 86_400_000));
    settings.putAll(Map.of("batch.size", 131_072, "max.request.size", 8 << 20));
    try (var out = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .map(line -> line.split("\t", 2))
          .map(cells -> new ProducerRecord<>(topic, cells[0], cells[1].replace("\\n", "\n")))
          .forEach(record -> out.send(record, (_, failure) -> haltIfAny(failure)));
    }
  }

  /** Sends each line in a transaction of its own, which is aborted if its key is "abort". */
  private static void transact(Map<String, Object> settings, String topic) {
    settings.put("transactional.id", topic);
    try (var out = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      out.initTransactions();
      for (String line : new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().toList()) {
        String[] cells = line.split("\t", 2);
        out.beginTransaction();
        out.send(new ProducerRecord<>(topic, cells[0], cells[1]));
        out.flush();
        if (cells[0].equals("abort")) out.abortTransaction();
        else out.commitTransaction();
      }
    }
  }

  private static void haltIfAny(Exception failure) {
    if (failure != null) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  /** Prints all committed records with their headers, once there are at least so many. */
  private static void dump(Map<String, Object> settings, String topic, long least) {
    settings.putAll(Map.of("isolation.level", "read_committed", "max.poll.records", 50_000));
    settings.put("auto.offset.reset", "earliest");
    var text = new StringDeserializer();
    try (var in = new KafkaConsumer<>(settings, text, text);
        var out = new PrintStream(new BufferedOutputStream(System.out, 1 << 16), false, UTF_8)) {
      for (long count = 0; count < least || !isAtEnd(in); ) {
        if (in.assignment().isEmpty()) {
          in.assign(
              in.partitionsFor(topic).stream()
                  .map(it -> new TopicPartition(topic, it.partition()))
                  .toList());
          continue;
        }
        for (var record : in.poll(Duration.ofMillis(200))) {
          var line = new StringBuilder(record.key() + "\t" + record.value());
          record.headers().forEach(it -> line.append('\t').append(new String(it.value(), UTF_8)));
          out.println(line.toString().replace("\n", "\\n"));
          count++;
        }
        out.flush();
      }
    }
  }

  private static boolean isAtEnd(KafkaConsumer<String, String> in) {
    return in.endOffsets(in.assignment()).entrySet().stream()
        .allMatch(end -> in.position(end.getKey()) >= end.getValue());
  }
}
