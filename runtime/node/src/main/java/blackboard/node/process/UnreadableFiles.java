package blackboard.node.process;

import blackboard.core.agent.SavedMap;
import blackboard.core.log.Disk;
import blackboard.core.log.Recovery;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads a data folder past files that the disk will not give back. A bad sector looks just like an
 * error that will pass, and that may be striking every node at once. So a file is given up only
 * while the other nodes show that they hold everything.
 */
final class UnreadableFiles {
  private static final int LEAST_TRIES = 3;
  private static final int MOST_TRIES = 30;

  private UnreadableFiles() {}

  /**
   * @param othersHoldAll whether every group has a majority without this node, at this moment
   * @param pause the time between two tries
   */
  static Recovery recover(
      Disk disk, BooleanSupplier othersHoldAll, Duration pause, Consumer<String> log) {
    int tries = 0;
    while (true) {
      try {
        Recovery found = new Recovery(disk);
        SavedMap.checkReadable(found);
        return found;
      } catch (Disk.UnreadableException failure) {
        if (++tries == 1) {
          log.accept(failure.reason() + "; trying again");
        }
        if (tries >= LEAST_TRIES && othersHoldAll.getAsBoolean()) {
          log.accept(failure.reason() + "; deleting it, since the other nodes can repair it");
          disk.delete(failure.name());
          tries = LEAST_TRIES - 1;
        } else if (tries >= MOST_TRIES || !sleep(pause)) {
          throw new RunningNode.StoppedException(
              failure.reason()
                  + "; the file is kept, since the other nodes do not show a majority for every"
                  + " partition without it. Mend the disk or start them, and start this node again."
                  + " If the file is lost for good, move it out of the folder first");
        }
      }
    }
  }

  /** Returns false if interrupted. */
  private static boolean sleep(Duration time) {
    try {
      Thread.sleep(time);
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
