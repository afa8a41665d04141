package blackboard.core.engine.scheduling;

import org.jspecify.annotations.Nullable;

/**
 * Tasks by age, in which the oldest that wants no more than some number is found without a look at
 * the rest. It is a treap, each of whose nodes knows the least that is wanted below it.
 */
final class Waitlist {
  private static final class Node {
    final Task task;
    long least;
    @Nullable Node older;
    @Nullable Node younger;

    Node(Task task) {
      this.task = task;
      least = task.waiting().wanted;
    }

    /** As good as random, and the same in every replay. */
    long weight() {
      long mixed = task.age * 0x9E3779B97F4A7C15L;
      return (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    }

    Node with(@Nullable Node newOlder, @Nullable Node newYounger) {
      older = newOlder;
      younger = newYounger;
      least = Math.min(task.waiting().wanted, Math.min(leastOf(older), leastOf(younger)));
      return this;
    }
  }

  private @Nullable Node root;

  boolean isEmpty() {
    return root == null;
  }

  /** No two tasks may be equally old. */
  void add(Task task) {
    root = add(root, new Node(task));
  }

  void remove(Task task) {
    root = remove(root, task);
  }

  @Nullable Task oldestWithin(long offered) {
    Node node = root;
    while (node != null && node.least <= offered) {
      if (node.older != null && node.older.least <= offered) {
        node = node.older;
      } else if (node.task.waiting().wanted <= offered) {
        return node.task;
      } else {
        node = node.younger;
      }
    }
    return null;
  }

  private static long leastOf(@Nullable Node node) {
    return node == null ? Long.MAX_VALUE : node.least;
  }

  private static Node add(@Nullable Node tree, Node node) {
    if (tree == null) {
      return node;
    }
    if (node.task.age < tree.task.age) {
      Node top = add(tree.older, node);
      return top.weight() > tree.weight()
          ? top.with(top.older, tree.with(top.younger, tree.younger))
          : tree.with(top, tree.younger);
    }
    Node top = add(tree.younger, node);
    return top.weight() > tree.weight()
        ? top.with(tree.with(tree.older, top.older), top.younger)
        : tree.with(tree.older, top);
  }

  private static @Nullable Node remove(@Nullable Node tree, Task task) {
    if (tree == null) {
      return null;
    }
    if (task.age == tree.task.age) {
      return join(tree.older, tree.younger);
    }
    return task.age < tree.task.age
        ? tree.with(remove(tree.older, task), tree.younger)
        : tree.with(tree.older, remove(tree.younger, task));
  }

  private static @Nullable Node join(@Nullable Node older, @Nullable Node younger) {
    if (older == null || younger == null) {
      return older == null ? younger : older;
    }
    return older.weight() > younger.weight()
        ? older.with(older.older, join(older.younger, younger))
        : younger.with(join(older, younger.older), younger.younger);
  }
}
