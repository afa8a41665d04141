package blackboard.client.backup;

import blackboard.client.transport.Partitions;
import blackboard.wire.space.Memo;
import blackboard.wire.space.SourceProgress;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a connector whose progress a restored space has. A backup notes its space as a source that
 * has had one record, so the note passes through later backups like any other progress.
 */
public final class Descent {
  /** Stands for the name of whichever space was backed up. */
  public static final String ANY_SPACE = "a space";

  private Descent() {}

  /**
   * It differs for a space that has the same name after a drop or a restore, or in another cluster.
   */
  public static String nameOf(Partitions space) {
    return nameOf(space.space, space.cluster());
  }

  public static String nameOf(int space, long cluster) {
    return "space %d in cluster %x".formatted(space, cluster);
  }

  public static List<Memo> from(String original) {
    return Stream.of(original, ANY_SPACE)
        .<Memo>map(
            it -> new Memo.Appended(StreamNames.hash(source(it)), new SourceProgress(1, List.of())))
        .toList();
  }

  public static String source(String original) {
    return "backup of " + original;
  }
}
