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
  KEEP_FIELDS;

  @Internal
  public static List<RollbackOption> chosen(boolean hidesTuples, boolean keepsFields) {
    return Stream.of(values()).filter(it -> it == HIDE_TUPLES ? hidesTuples : keepsFields).toList();
  }
}
