package blackboard.topics;

import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** The usual ways in which producers place a record by its key. */
enum Partitioner {
  JAVA,
  LIBRDKAFKA;

  /** A key's bits from here up are Java's hash. Below are librdkafka's, and a bit that is set. */
  static final int JAVA_SHIFT = 33;

  /** A number for a key, which holds each partitioner's hash of it and is never 0. */
  static long hashesOf(byte[] key) {
    var crc = new CRC32();
    crc.update(key);
    return ((long) Utils.murmur2(key) << JAVA_SHIFT) | (crc.getValue() << 1) | 1;
  }

  long partitionOf(long hashes, int partitions) {
    long hash =
        switch (this) {
          case JAVA -> hashes >>> JAVA_SHIFT;
          case LIBRDKAFKA -> Integer.toUnsignedLong((int) (hashes >>> 1));
        };
    return hash % partitions;
  }
}
