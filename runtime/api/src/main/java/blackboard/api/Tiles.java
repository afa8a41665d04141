package blackboard.api;

import static jdk.incubator.vector.VectorOperators.UMIN;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The product of {@link Vectors#minPlusMatrices}. A block of the right factor is copied into the
 * order in which it is read, so that it stays in the core's own cache for all the rows, and a tile
 * of the result stays in registers while it goes by. What is read when does not depend on the
 * processor.
 */
final class Tiles {
  private static final int HEIGHT = 4;
  private static final int WIDTH = 32;
  private static final int BLOCK_TERMS = 384;
  private static final int BLOCK_COLUMNS = 256;

  private final int[] into;
  private final int[] ats;
  private final int height;
  private final int width;
  private final boolean inRegisters;
  private final int[] tile = new int[HEIGHT * WIDTH];

  Tiles(int[] into, int[] ats, int height, int width, boolean inRegisters) {
    this.into = into;
    this.ats = ats;
    this.height = height;
    this.width = width;
    this.inRegisters = inRegisters;
  }

  void multiply(int[] leftRows, int[] lefts, int[] rightRows, int[] rights, int terms) {
    int most = Math.min(terms, BLOCK_TERMS);
    int[][] left = new int[Math.ceilDiv(height, HEIGHT)][most * HEIGHT];
    int widest = Math.min(width, BLOCK_COLUMNS);
    int[][] right =
        inRegisters ? new int[Math.ceilDiv(widest, WIDTH)][most * WIDTH] : new int[most][widest];
    for (int first = 0; first < terms; first += BLOCK_TERMS) {
      int depth = Math.min(BLOCK_TERMS, terms - first);
      for (int k = 0; k < depth; k++) {
        deal(leftRows, lefts[first + k], height, left, k, HEIGHT);
      }
      for (int j = 0; j < width; j += BLOCK_COLUMNS) {
        int columns = Math.min(BLOCK_COLUMNS, width - j);
        for (int k = 0; k < depth; k++) {
          if (inRegisters) {
            deal(rightRows, rights[first + k] + j, columns, right, k, WIDTH);
          } else {
            System.arraycopy(rightRows, rights[first + k] + j, right[k], 0, columns);
          }
        }
        for (int i = 0; i < height; i += HEIGHT) {
          if (inRegisters) {
            for (int c = 0; c < columns; c += WIDTH) {
              lower(i, j + c, left[i / HEIGHT], right[c / WIDTH], depth);
            }
          } else {
            lowerPlainly(i, j, columns, left[i / HEIGHT], right, depth);
          }
        }
      }
    }
  }

  /** Gives each panel its piece of one term's row. */
  private static void deal(int[] rows, int from, int count, int[][] panels, int term, int piece) {
    for (int at = 0, panel = 0; at < count; at += piece) {
      System.arraycopy(rows, from + at, panels[panel++], term * piece, Math.min(piece, count - at));
    }
  }

  private void lower(int i, int j, int[] left, int[] right, int depth) {
    int rows = Math.min(HEIGHT, height - i);
    int columns = Math.min(WIDTH, width - j);
    for (int r = 0; r < rows; r++) {
      System.arraycopy(into, ats[i + r] + j, tile, r * WIDTH, columns);
    }
    for (int c = 0; c < WIDTH; c += 2 * InRegisters.INTS) {
      InRegisters.lower(tile, c, left, right, depth);
    }
    for (int r = 0; r < rows; r++) {
      System.arraycopy(tile, r * WIDTH, into, ats[i + r] + j, columns);
    }
  }

  /** Here each term has a row of its own, for loops that the compiler can turn into vectors. */
  private void lowerPlainly(int i, int j, int columns, int[] left, int[][] right, int depth) {
    int[] least = new int[columns];
    for (int r = 0; r < Math.min(HEIGHT, height - i); r++) {
      int at = ats[i + r] + j;
      Vectors.flip(into, at, least, 0, columns);
      for (int k = 0; k < depth; k++) {
        Vectors.lowerFlipped(least, left[k * HEIGHT + r], right[k]);
      }
      Vectors.flip(least, 0, into, at, columns);
    }
  }

  /** Loaded only if the JVM has the module. */
  private static final class InRegisters {
    private static final VectorSpecies<Integer> INT = IntVector.SPECIES_PREFERRED;
    static final int INTS = INT.length();

    /** As in {@link Registers}, no method is called on a vector that the loop carries. */
    private static final IntVector NO_BITS = IntVector.zero(INT);

    /** Two vectors of each of a tile's rows, from column c. */
    static void lower(int[] tile, int c, int[] left, int[] right, int depth) {
      IntVector a0 = IntVector.fromArray(INT, tile, c);
      IntVector a1 = IntVector.fromArray(INT, tile, c + INTS);
      IntVector b0 = IntVector.fromArray(INT, tile, WIDTH + c);
      IntVector b1 = IntVector.fromArray(INT, tile, WIDTH + c + INTS);
      IntVector c0 = IntVector.fromArray(INT, tile, 2 * WIDTH + c);
      IntVector c1 = IntVector.fromArray(INT, tile, 2 * WIDTH + c + INTS);
      IntVector d0 = IntVector.fromArray(INT, tile, 3 * WIDTH + c);
      IntVector d1 = IntVector.fromArray(INT, tile, 3 * WIDTH + c + INTS);
      for (int k = 0; k < depth; k++) {
        IntVector one = IntVector.fromArray(INT, right, k * WIDTH + c);
        IntVector other = IntVector.fromArray(INT, right, k * WIDTH + c + INTS);
        IntVector addend = IntVector.broadcast(INT, left[k * HEIGHT]);
        a0 = one.add(addend).lanewise(UMIN, a0);
        a1 = other.add(addend).lanewise(UMIN, a1);
        addend = IntVector.broadcast(INT, left[k * HEIGHT + 1]);
        b0 = one.add(addend).lanewise(UMIN, b0);
        b1 = other.add(addend).lanewise(UMIN, b1);
        addend = IntVector.broadcast(INT, left[k * HEIGHT + 2]);
        c0 = one.add(addend).lanewise(UMIN, c0);
        c1 = other.add(addend).lanewise(UMIN, c1);
        addend = IntVector.broadcast(INT, left[k * HEIGHT + 3]);
        d0 = one.add(addend).lanewise(UMIN, d0);
        d1 = other.add(addend).lanewise(UMIN, d1);
      }
      NO_BITS.or(a0).intoArray(tile, c);
      NO_BITS.or(a1).intoArray(tile, c + INTS);
      NO_BITS.or(b0).intoArray(tile, WIDTH + c);
      NO_BITS.or(b1).intoArray(tile, WIDTH + c + INTS);
      NO_BITS.or(c0).intoArray(tile, 2 * WIDTH + c);
      NO_BITS.or(c1).intoArray(tile, 2 * WIDTH + c + INTS);
      NO_BITS.or(d0).intoArray(tile, 3 * WIDTH + c);
      NO_BITS.or(d1).intoArray(tile, 3 * WIDTH + c + INTS);
    }
  }
}
