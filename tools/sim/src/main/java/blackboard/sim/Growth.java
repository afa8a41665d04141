package blackboard.sim;

import blackboard.api.Program;
import java.util.List;

/** A program before and after its records gain a field, as {@link GrowingRecords} drives it. */
interface Growth {
  long RARE_ID = 77_777;
  long STAMP = 4711;

  Program narrow(boolean inRuns);

  /** If {@code rekeyed}, it would look for the account {@link #RARE_ID} at another key. */
  Program wide(boolean inRuns, boolean rekeyed);

  Record account(boolean inRuns, long id, long count);

  /** The account {@link #RARE_ID}, as a client of the narrow program writes it. */
  Record olderAccount(boolean inRuns);

  /** A parcel, and then any tuples that go into a merge with it. */
  List<Record> delivery(long shelf, long id);

  /** The bags that deliveries go to. */
  List<Class<? extends Record>> bags();

  /** The tuples of deliveries that a found or taken one stands for. */
  List<? extends Record> origins(Record found);

  static long keyOf(long id, boolean rekeyed) {
    return rekeyed && id == RARE_ID ? 0 : id;
  }
}
