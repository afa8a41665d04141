package meridian.rules;

/**
 * How far the rows of one partition of a Kafka topic have been saved. No rule reads it, and
 * services write it only while the rules have no {@link FeedMark}.
 *
 * @param feed a hash of the log, the partition and the readers' group
 * @param offset all records before it are saved
 */
public record FeedEnd(long feed, long offset) {}
