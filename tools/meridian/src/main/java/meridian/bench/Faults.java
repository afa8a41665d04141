package meridian.bench;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Kills and adds nodes of a local cluster at the plan's moments. */
record Faults(CommandedCluster cluster, LoadPlan plan, Clock clock, Consumer<String> progress) {
  /** Starting the command that finds the victim takes a moment, so it is done ahead. */
  private static final int LEAD_SECONDS = 10;

  /** The result fails if a fault could not be caused or undone, which makes the figures void. */
  CompletableFuture<Void> start() {
    return CompletableFuture.allOf(
        plan.events().stream()
            .map(
                event -> CompletableFuture.runAsync(() -> cause(event), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void cause(LoadPlan.Event event) {
    clock.sleepUntil(event.second() - LEAD_SECONDS);
    switch (event.kind()) {
      case KILL -> kill(event.second());
      case JOIN -> {
        int count = cluster.nodes().size() + 1;
        clock.sleepUntil(event.second());
        progress.accept("Adding a node");
        cluster.scale(count);
        progress.accept("The new node has its share");
      }
      case BURST, STORM, SHUTDOWN, SURGE, FLOOD, MARK -> {}
    }
  }

  /** The nodes take turns, so that as many kills as nodes try the failover of every leader. */
  private long killsBefore(int second) {
    return plan.events().stream()
        .filter(event -> event.kind() == LoadPlan.Event.Kind.KILL && event.second() < second)
        .count();
  }

  private void kill(int second) {
    List<CommandedCluster.Node> running =
        cluster.nodes().stream().filter(node -> node.process().isPresent()).toList();
    CommandedCluster.Node victim = running.get((int) (killsBefore(second) % running.size()));
    clock.sleepUntil(second);
    victim.process().ifPresent(ProcessHandle::destroyForcibly);
    progress.accept("Killed node " + victim.id() + " with SIGKILL");
    clock.sleepUntil(Math.min(plan.seconds(), second + plan.downSeconds()));
    cluster.restart(victim.id());
    progress.accept("Restarted node " + victim.id());
  }
}
