package meridian.cut;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.graph.GraphParts;

/** A set of a graph's vertices, at a bit for each vertex of the blocks that it touches. */
public final class VertexSet {
  private final GraphParts parts;

  /** Ascending. A block has the same slot here, and in {@link #members}. */
  private final int[] blocks;

  /** Nobody changes these, so territories share them. */
  private final BitSet[] members;

  private final int size;

  VertexSet(GraphParts parts, SortedMap<Integer, BitSet> byBlock) {
    this.parts = parts;
    byBlock.values().removeIf(BitSet::isEmpty);
    blocks = byBlock.keySet().stream().mapToInt(Integer::intValue).toArray();
    members = byBlock.values().toArray(BitSet[]::new);
    size = Arrays.stream(members).mapToInt(BitSet::cardinality).sum();
  }

  public static VertexSet whole(GraphParts parts) {
    var byBlock = new TreeMap<Integer, BitSet>();
    for (int block = 0; block < parts.blockCount(); block++) {
      var all = new BitSet();
      all.set(0, parts.starts()[block + 1] - parts.starts()[block]);
      byBlock.put(block, all);
    }
    return new VertexSet(parts, byBlock);
  }

  public static VertexSet of(GraphParts parts, int[] vertices) {
    var byBlock = new TreeMap<Integer, BitSet>();
    for (int vertex : vertices) {
      int block = parts.blockOf(vertex);
      byBlock.computeIfAbsent(block, _ -> new BitSet()).set(vertex - parts.starts()[block]);
    }
    return new VertexSet(parts, byBlock);
  }

  public VertexSet without(VertexSet other) {
    var byBlock = new TreeMap<Integer, BitSet>();
    for (int slot = 0; slot < blocks.length; slot++) {
      byBlock.put(blocks[slot], members[slot]);
    }
    other.removeFrom(byBlock);
    return new VertexSet(parts, byBlock);
  }

  private void removeFrom(Map<Integer, BitSet> byBlock) {
    for (int slot = 0; slot < blocks.length; slot++) {
      BitSet gone = members[slot];
      byBlock.computeIfPresent(
          blocks[slot],
          (_, before) -> {
            BitSet rest = (BitSet) before.clone();
            rest.andNot(gone);
            return rest;
          });
    }
  }

  public int size() {
    return size;
  }

  int slots() {
    return blocks.length;
  }

  int block(int slot) {
    return blocks[slot];
  }

  int firstOf(int slot) {
    return parts.starts()[blocks[slot]];
  }

  BitSet members(int slot) {
    return members[slot];
  }

  /** How many members come before this one in its block. */
  int rank(int slot, int vertex) {
    return members[slot].get(0, vertex - firstOf(slot)).cardinality();
  }

  /** For each vertex of a block, a number counted from {@code first}, or -1 if it is no member. */
  int[] numbers(int slot, int first) {
    int[] numbers = new int[parts.starts()[blocks[slot] + 1] - firstOf(slot)];
    for (int i = 0, next = first; i < numbers.length; i++) {
      numbers[i] = members[slot].get(i) ? next++ : -1;
    }
    return numbers;
  }

  /** The slot of a member's block, or -1 for any other vertex. */
  int slotOf(int vertex) {
    int slot = Arrays.binarySearch(blocks, parts.blockOf(vertex));
    return slot >= 0 && members[slot].get(vertex - firstOf(slot)) ? slot : -1;
  }
}
