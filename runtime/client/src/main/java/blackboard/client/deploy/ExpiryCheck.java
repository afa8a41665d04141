package blackboard.client.deploy;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.backup.Export;
import blackboard.client.context.OpenSpace;
import blackboard.program.ProgramChange;
import blackboard.program.RowExpiry;
import blackboard.wire.space.Content;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Refuses a program whose new expiry would remove stored rows at once, as a mistyped age does. */
final class ExpiryCheck {
  private static final String WAY_ON =
      "If that is right, go ahead with --expire-rows (expire_rows=true over HTTP, EXPIRE_ROWS or"
          + " expiringRows in Java)";

  private final List<RowExpiry> harsher;
  private final long epochMillis;
  private final Map<Integer, Long> counts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> dueCounts = new ConcurrentHashMap<>();

  ExpiryCheck(ProgramChange change, long epochMillis) {
    this.epochMillis = epochMillis;
    harsher = change.harsherExpiries();
    if (change.present() == null) {
      throw new Refused(
          Reason.INVALID,
          "the present program does not load, so the rows that this one would expire cannot be counted. "
              + WAY_ON);
    }
  }

  CompletableFuture<Boolean> on(OpenSpace open, long version) {
    List<Integer> tables = harsher.stream().map(it -> it.table().id()).toList();
    return Export.pinning(
            open, version, () -> Export.ofSnapshot(open, version, tables, (_, page) -> count(page)))
        .thenApply(_ -> judge());
  }

  private void count(List<Content> page) {
    for (RowExpiry expiry : harsher) {
      int table = expiry.table().id();
      List<Content> rows =
          page.stream()
              .filter(it -> it.type() == table && !(it instanceof Content.WaitingRemoval))
              .toList();
      long due = rows.stream().filter(it -> expiry.isDue(it.bytes(), epochMillis)).count();
      counts.merge(table, (long) rows.size(), Long::sum);
      dueCounts.merge(table, due, Long::sum);
    }
  }

  private boolean judge() {
    String effects =
        harsher.stream()
            .filter(it -> dueCounts.getOrDefault(it.table().id(), 0L) > 0)
            .map(this::effectOf)
            .collect(Collectors.joining(", and "));
    if (!effects.isEmpty()) {
      throw new Refused(
          Reason.INVALID, "this program would at once %s. %s".formatted(effects, WAY_ON));
    }
    return true;
  }

  private String effectOf(RowExpiry expiry) {
    int table = expiry.table().id();
    String rows =
        "%d of the %d rows of %s"
            .formatted(dueCounts.get(table), counts.get(table), expiry.table());
    return expiry.move().map(it -> "move " + rows + " to " + it.bag()).orElse("delete " + rows);
  }
}
