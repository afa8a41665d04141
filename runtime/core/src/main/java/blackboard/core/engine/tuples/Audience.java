package blackboard.core.engine.tuples;

/** Those who hear of each tuple that enters a bag and each row that is stored. */
public interface Audience {
  /** While nobody listens, a parcel need not be made for {@link #arrived}. */
  boolean isListening();

  void arrived(Parcel parcel);

  /** A tuple that was told of before is in its place again, or a merge has changed it. */
  default void returned(Parcel parcel) {}

  /** Tuples at a key may no longer be held back by a parked one. */
  default void freed(Spot spot) {}

  default void keyUsed(Letter.KeyUsed use) {}
}
