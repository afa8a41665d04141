package blackboard.core.control;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Notices which of a few nodes have gone quiet. It counts its owner's beats and not time, so that
 * an owner that was itself paused blames nobody on waking.
 */
public final class Silence {

  private final TreeMap<Integer, Integer> quietBeats = new TreeMap<>();

  public void watch(List<Integer> nodes) {
    quietBeats.keySet().retainAll(nodes);
    for (int node : nodes) {
      quietBeats.putIfAbsent(node, 0);
    }
  }

  public void heard(int node) {
    quietBeats.replace(node, 0);
  }

  /** Counts one beat, and returns the nodes that have been quiet for this many. */
  public List<Integer> beat(int limit) {
    quietBeats.replaceAll((_, beats) -> beats + 1);
    List<Integer> silent = new ArrayList<>();
    quietBeats.forEach((node, beats) -> {
      if (beats >= limit) {
        silent.add(node);
      }
    });
    return silent;
  }
}
