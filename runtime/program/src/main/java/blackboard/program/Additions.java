package blackboard.program;

import java.util.Arrays;

/** What a task has added to stretches of one stored array. The stretches ascend, and are apart. */
final class Additions {
  private static final int PAGE_BITS = 7;

  /** Sees one stretch. */
  interface Visitor {
    void visit(int first, int count, int amount);
  }

  /** Each stretch is its first index, its end and its amount. */
  private int[] stretches = new int[3 * 64];

  private int size;
  private int end;

  /** For each page before {@link #end}, where the first stretch is that ends after its start. */
  private final int[] byPage;

  private int pages;

  Additions(int length) {
    byPage = new int[(length >> PAGE_BITS) + 1];
  }

  /** Where the next stretch may begin. */
  int end() {
    return end;
  }

  int count() {
    return size / 3;
  }

  void append(int first, int count, int amount) {
    if (size == stretches.length) {
      stretches = Arrays.copyOf(stretches, 2 * size);
    }
    end = first + count;
    while (pages <= (end - 1) >> PAGE_BITS) {
      byPage[pages++] = size;
    }
    stretches[size++] = first;
    stretches[size++] = end;
    stretches[size++] = amount;
  }

  /** What has been added to one element. */
  int amountAt(int index) {
    for (int at = search(index); at < size && stretches[at] <= index; at += 3) {
      if (index < stretches[at + 1]) {
        return stretches[at + 2];
      }
    }
    return 0;
  }

  /** Brings a copy of some stored elements up to date, which starts at {@code copy[start]}. */
  void applyTo(int[] copy, int start, int first, int count) {
    for (int at = search(first); at < size && stretches[at] < first + count; at += 3) {
      int amount = stretches[at + 2];
      int to = start + Math.min(stretches[at + 1] - first, count);
      for (int i = start + Math.max(stretches[at] - first, 0); i < to; i++) {
        copy[i] += amount;
      }
    }
  }

  private int search(int index) {
    return index < end ? byPage[index >> PAGE_BITS] : size;
  }

  void forEach(Visitor visitor) {
    for (int at = 0; at < size; at += 3) {
      visitor.visit(stretches[at], stretches[at + 1] - stretches[at], stretches[at + 2]);
    }
  }
}
