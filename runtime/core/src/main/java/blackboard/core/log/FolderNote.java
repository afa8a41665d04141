package blackboard.core.log;

import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import java.util.Optional;

/**
 * A value that a node keeps in its log, as the state of a group that does not exist. So the witness
 * covers it, and it becomes durable in order with what the replicas write.
 */
public final class FolderNote<T> {
  private final Group place;
  private final Codec<T> codec;

  /** The number must be negative, and no other note's. */
  public FolderNote(int number, Codec<T> codec) {
    this.place = new Group(number, 0);
    this.codec = codec;
  }

  public Optional<T> read(Storage storage) {
    return Optional.of(place)
        .filter(storage::holds)
        .map(it -> storage.group(it).state())
        .filter(state -> state.length > 0)
        .map(codec::decode);
  }

  public void write(Storage storage, T value) {
    storage.group(place).saveState(codec.encode(value));
  }

  public void delete(Storage storage) {
    storage.remove(place);
  }
}
