package blackboard.topics;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that name a topic. A parser can load this without Kafka's jars. */
public class TopicOptions {
  @Option(
      names = "--kafka",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Any of Kafka's brokers.")
  String servers = "";

  @Option(names = "--topic", required = true, paramLabel = "NAME", description = "The topic.")
  public String topic = "";

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "Processes of one group share the work and its progress. Default: a name made of what they connect.")
  private @Nullable String group;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file with Kafka's own client settings, as for TLS and SASL.")
  @Nullable Path config;

  @Option(
      names = "--restored",
      description = "Go on from the progress that the space's backup holds.")
  public boolean restored;

  /** The same for a command that reads the topic. */
  public static final class Reading extends TopicOptions {
    @Option(
        names = "--rejected",
        paramLabel = "NAME",
        description = "The topic for bad records. Default: the topic's name and .rejected.")
    private @Nullable String rejected;

    String rejectedTopic() {
      return Objects.requireNonNullElse(rejected, topic + ".rejected");
    }
  }

  public String groupOr(String usual) {
    return Objects.requireNonNullElse(group, usual);
  }
}
