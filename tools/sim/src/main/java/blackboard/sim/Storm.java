package blackboard.sim;

import blackboard.check.Verdict;
import blackboard.check.Workload;
import java.util.function.UnaryOperator;

/** The simulator's way in for an application's own tests. */
public final class Storm {
  private Storm() {}

  /** Runs a workload on the cluster, and through the faults, that a seed draws. */
  public static Verdict run(long seed, Workload workload) {
    World world = World.of(seed, _ -> {});
    Simulation.Plan drawn = Simulation.Plan.draw(world.dice());
    return new Simulation(world, drawn.with(workload, drawn.faults()), UnaryOperator.identity())
        .run();
  }
}
