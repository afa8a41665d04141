package meridian.rules;

/** What a release asks of one cell. */
public record Chore(long cell, Duty duty) {
  /** What to do. */
  public sealed interface Duty {}

  /** Send the cell's traffic to another map, and all that comes from now on. */
  public record HandOver(Successors successors) implements Duty {}

  /** Stop sending traffic to this map. */
  public record LetGo(long map) implements Duty {}

  /** Take no more traffic, and keep only the edges, their weights and their annotations. */
  public record Retire() implements Duty {}

  /** Delete the cell. */
  public record Delete() implements Duty {}
}
