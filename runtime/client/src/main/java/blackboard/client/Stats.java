package blackboard.client;

import blackboard.wire.space.Reply;
import java.util.List;

/**
 * A partition's figures. Counts of events start at 0 with each leader's term.
 *
 * @param revision the revision of the program that it runs
 * @param backlog tasks that are enabled or being reserved for
 * @param oldestWaitMillis how long the oldest of those has waited
 * @param waitsFor what keeps it from being quiet, in words; empty when it is quiet
 * @param fired the tasks that it has ever committed, also of rules that are gone
 * @param inDoubt the taken tuples whose delivery was not confirmed
 */
public record Stats(
    long term,
    long version,
    int stage,
    int revision,
    long sizeBytes,
    long busyNanos,
    long backlog,
    long oldestWaitMillis,
    long parked,
    String waitsFor,
    List<TypeStats> types,
    List<RuleStats> rules,
    List<HotKey> hotKeys,
    long fired,
    long inDoubt) {
  /** How many tuples of a type it holds. */
  public record TypeStats(String type, long tuples) {}

  /**
   * A rule's committed tasks, its waiting ones, how often one was woken and still could not fire,
   * and the types that it has emitted.
   */
  public record RuleStats(
      String rule,
      long fired,
      long backlog,
      long blocked,
      long retriedInVain,
      List<String> emits) {}

  /** A key, as text, and its share of a recent sample of tasks. */
  public record HotKey(String type, String key, double share) {}

  @Internal
  public static Stats of(Reply.Stats reply) {
    return new Stats(
        reply.term(),
        reply.version(),
        reply.stage(),
        reply.revision(),
        reply.sizeBytes(),
        reply.busyNanos(),
        reply.backlog(),
        reply.oldestWaitMillis(),
        reply.parked(),
        reply.waitsFor(),
        reply.types().stream().map(it -> new TypeStats(it.type(), it.tuples())).toList(),
        reply.rules().stream()
            .map(it ->
                new RuleStats(
                    it.rule(),
                    it.fired(),
                    it.backlog(),
                    it.blocked(),
                    it.retriedInVain(),
                    it.emits()))
            .toList(),
        reply.hotKeys().stream().map(it -> new HotKey(it.type(), it.key(), it.share())).toList(),
        reply.fired(),
        reply.inDoubt());
  }
}
