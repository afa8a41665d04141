package blackboard.topics;

import java.util.function.BiConsumer;

/** A topic whose records a group saves somewhere, with what its partitions' workers share. */
public final class Source {
  final Brokers brokers;
  final String group;
  final BookmarkTopic bookmarks;
  final KeyOrder order;

  private Source(Brokers brokers, String group, BookmarkTopic bookmarks, KeyOrder order) {
    this.brokers = brokers;
    this.group = group;
    this.bookmarks = bookmarks;
    this.order = order;
  }

  /** Like {@link TopicReader#follow}. Each worker reads through a {@link Cursor}. */
  public static void follow(
      Brokers brokers, String topic, String group, BiConsumer<Source, OwnedPartition> work) {
    try (var bookmarks = new BookmarkTopic(brokers, topic, group);
        var order = new KeyOrder(brokers, topic)) {
      var source = new Source(brokers, group, bookmarks, order);
      TopicReader.follow(brokers, topic, group, partition -> work.accept(source, partition));
    }
  }
}
