package blackboard.client;

import java.util.List;
import java.util.stream.Stream;

/** What a rollback may go ahead with, where it would otherwise be refused. */
public enum RollbackOption {
  /** The tuples of types that the earlier program lacks are hidden until one has them again. */
  HIDE_TUPLES,

  /**
   * Each row, and each place in a list, keeps the fields that the earlier program lacks, whatever
   * its rules write there. That is right if they update records, and wrong if they copy or swap.
   */
  KEEP_FIELDS,

  /**
   * A new or shorter expiry removes stored rows and tuples at once, and leaves the rows that have
   * no time. A new rule with {@code at} fires at once on the tuples that lack its field.
   */
  EXPIRE_ROWS;

  @Internal
  public static List<RollbackOption> chosen(
      boolean hidesTuples, boolean keepsFields, boolean expiresRows) {
    return Stream.of(values())
        .filter(it ->
            switch (it) {
              case HIDE_TUPLES -> hidesTuples;
              case KEEP_FIELDS -> keepsFields;
              case EXPIRE_ROWS -> expiresRows;
            })
        .toList();
  }
}
