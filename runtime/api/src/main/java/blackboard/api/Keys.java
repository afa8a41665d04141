package blackboard.api;

/**
 * A way to place keys on partitions. Types that share one keep equal keys together.
 *
 * @param <K> the type of the keys
 */
public interface Keys<K> {
  /** The class of the keys. */
  Class<K> type();
}
