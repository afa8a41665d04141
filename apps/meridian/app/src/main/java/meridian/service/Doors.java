package meridian.service;

import blackboard.client.AsyncSpace;
import blackboard.client.Saved;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.rules.Blueprint;
import meridian.rules.Change;
import meridian.rules.Delivery;

/**
 * Saves a request's changes as one {@link Delivery} for each door, and other tuples as they are.
 */
record Doors(Writer.Saver saver, int count) implements Writer.Saver {
  /** A saver that goes through a map's doors, if it has any. */
  static Writer.Saver ifAny(SpaceLink.Open open, long map, Writer.Saver saver) {
    return open.blueprint().hasDoorsFor(map) ? new Doors(saver, open.blueprint().doors()) : saver;
  }

  @Override
  public CompletableFuture<Saved> save(AsyncSpace space, List<Record> tuples) {
    List<Record> written = new ArrayList<>();
    int[] carriers = new int[tuples.size()];
    int[] byDoor = new int[Delivery.KEY_END];
    Arrays.fill(byDoor, -1);
    for (int i = 0; i < carriers.length; i++) {
      if (tuples.get(i) instanceof Change change) {
        int door = Delivery.doorOf(change.cell(), count);
        int key = door % Delivery.KEY_END;
        if (byDoor[key] < 0) {
          byDoor[key] = written.size();
          written.add(new Delivery(door, new ArrayList<>()));
        }
        carriers[i] = byDoor[key];
        // A door's bytes limit it. But a repeat must have the tuples that an earlier release made.
        ((Delivery) written.get(carriers[i]))
            .changes()
            .add(count == Blueprint.PAIRED ? change : change.packed());
      } else {
        carriers[i] = written.size();
        written.add(tuples.get(i));
      }
    }
    return saver
        .save(space, written)
        .thenApply(saved ->
            new Saved(Arrays.stream(carriers).mapToLong(i -> saved.versions()[i]).toArray()));
  }
}
