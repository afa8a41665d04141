package meridian.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A cell as a load builds it, with the code that the rule uses to repair it.
 *
 * @param tuples its shape, its weights and its cliques
 * @param outline all that its parent needs of it
 */
public record Cell(List<Record> tuples, Edit.Reshaped outline) {
  /** Builds a cell from its edges and the outlines of its children, in ascending order. */
  public static Cell build(Draft draft, List<Edit.Reshaped> children) {
    children.forEach(child -> draft.setChild(child.child(), child.boundary(), child.open()));
    Draft.Built built = draft.build();
    Shape shape = built.shape();
    Weights weights = built.weights();
    Times clique = blankClique(shape);
    if (!shape.open()) {
      var sheet = new Worksheet(shape, weights, clique, c -> children.get(c).clique());
      sheet.eliminate(allStale(shape), Room.HEAP);
      weights = sheet.weights();
      clique = sheet.clique;
    }
    List<Record> tuples = new ArrayList<>(List.of(shape, weights));
    children.forEach(child -> tuples.add(new Clique(shape.cell(), child.child(), child.clique())));
    tuples.add(new Clique(shape.cell(), shape.cell(), clique));
    return new Cell(
        tuples, new Edit.Reshaped(shape.cell(), shape.boundary(), shape.open(), clique));
  }

  static Times blankClique(Shape shape) {
    return Times.never(shape.cliqueSize());
  }

  static boolean[] allStale(Shape shape) {
    boolean[] stale = new boolean[shape.vertices().length];
    Arrays.fill(stale, true);
    return stale;
  }
}
