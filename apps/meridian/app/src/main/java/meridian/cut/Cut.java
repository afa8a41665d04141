package meridian.cut;

/** A region's vertices in three sets, with no edge between the left and the right. */
record Cut(int[] left, int[] middle, int[] right) {
  /** Lower is better: the size of the cut for the pairs that it separates. */
  double cost() {
    return cost(middle.length, left.length, right.length);
  }

  static double cost(int middle, double left, double right) {
    return (middle + 0.01) / ((left + 1) * (right + 1));
  }
}
