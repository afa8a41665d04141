package blackboard.core.host;

import blackboard.core.mesh.Links;
import blackboard.core.mesh.Vitals;
import java.util.HashMap;
import java.util.Map;

/** Averages the time that is stolen from this node and from those to which it has links. */
final class Thefts {
  /**
   * The percent of its time that one node loses. A host's theft drifts over seconds and over
   * minutes, and only the second part is still there when a dear move has been paid for.
   *
   * @param lately over about two seconds
   * @param lasting over about ten
   */
  record Loss(double lately, double lasting) {
    static final Loss NONE = new Loss(0, 0);

    Loss after(Vitals checkup) {
      int now = checkup.stolenPercent();
      return new Loss(lately + (now - lately) / 4, lasting + (now - lasting) / 20);
    }

    double atMost() {
      return Math.max(lately, lasting);
    }

    double atLeast() {
      return Math.min(lately, lasting);
    }
  }

  private final Links links;
  private final Map<Integer, Loss> byNode = new HashMap<>();
  private Loss own = Loss.NONE;

  Thefts(Links links) {
    this.links = links;
  }

  void noteCheckup() {
    own = own.after(links.ownVitals());
    byNode.keySet().retainAll(links.linked());
    links.linked().forEach(node -> byNode.put(node, of(node).after(links.vitalsOf(node))));
  }

  Loss own() {
    return own;
  }

  Loss of(int node) {
    return byNode.getOrDefault(node, Loss.NONE);
  }
}
