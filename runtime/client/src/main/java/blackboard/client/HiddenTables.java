package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.context.OpenSpace;
import blackboard.client.context.Typing;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Types;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Marks those of a mirror's tables that the deployed program leaves out. */
final class HiddenTables {
  /** Fresh views must go on, even if nobody can hand out the new program. */
  private static final long PATIENCE_MILLIS = 3000;

  private final OpenSpace open;
  private final MirrorTable[] tables;
  private volatile boolean any;
  private volatile int knownRevision;
  private int askedRevision;
  private CompletableFuture<?> asking = completedFuture(true);
  private CompletableFuture<?> patience = completedFuture(true);

  HiddenTables(OpenSpace open, MirrorTable[] tables, int revision) {
    this.open = open;
    this.tables = tables;
    knownRevision = revision;
  }

  boolean any() {
    return any;
  }

  /** Completes once it knows of the newest revision that a partition has named, or gives up. */
  CompletableFuture<?> catchUp() {
    int entered = open.partitions.enteredRevision();
    return entered <= knownRevision ? completedFuture(true) : ask(entered);
  }

  private synchronized CompletableFuture<?> ask(int revision) {
    if (revision > askedRevision || asking.isDone()) {
      asking =
          new Typing(open, open.downloaded)
              .atLeast(revision)
              .whenComplete((deployed, failure) -> {
                if (failure == null) mark(deployed);
                else if (Futures.isRefusal(failure, Reason.INVALID)) knownRevision = revision;
              });
    }
    if (revision > askedRevision) {
      askedRevision = revision;
      var timer = open.client.onLoop(() -> open.partitions.pause(PATIENCE_MILLIS));
      patience = CompletableFuture.anyOf(asking, timer).handle((_, _) -> true);
    }
    return patience;
  }

  private synchronized void mark(Types deployed) {
    if (deployed.spec.revision() <= knownRevision) return;
    for (MirrorTable table : tables) {
      table.isHidden =
          deployed.deployedId(table.recordClass) >= 0
              && deployed.schema.type(table.recordClass.getSimpleName()) == null;
    }
    any = Arrays.stream(tables).anyMatch(it -> it.isHidden);
    knownRevision = deployed.spec.revision();
  }
}
