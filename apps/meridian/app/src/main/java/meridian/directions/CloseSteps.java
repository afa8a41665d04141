package meridian.directions;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.directions.Maneuver.Side;
import meridian.directions.Turn.Road;
import meridian.graph.Street;

/**
 * Merges the steps that a driver takes for one. A map draws a large junction as several nodes, and
 * nobody can follow instructions that come a second apart. Turns to opposite sides stay two.
 */
record CloseSteps(Lookout lookout) {
  private static final double CLOSE_METRES = 25;

  /** The two carriageways of one road may be this far apart. */
  private static final double MEDIAN_METRES = 60;

  private static final int REVERSAL_DEGREES = 150;

  /** Ramps, roundabouts and ferries keep their own steps. */
  private static final Set<Maneuver.Type> PLAIN =
      Set.of(
          Maneuver.Type.TURN,
          Maneuver.Type.CONTINUE,
          Maneuver.Type.END_OF_ROAD,
          Maneuver.Type.FORK,
          Maneuver.Type.NEW_NAME);

  List<Step> merged(List<Step> steps) {
    List<Step> told = new ArrayList<>(steps.size());
    steps.forEach(step -> add(told, asOneTurn(step)));
    return told;
  }

  private void add(List<Step> told, Step next) {
    if (told.isEmpty()) {
      told.add(next);
      return;
    }
    Step last = told.getLast();
    Optional<Step> both = combined(last, next);
    if (both.isPresent()) {
      told.removeLast();
      add(told, both.get());
    } else if (isPlain(last)
        && onlyGoesOn(last)
        && !isOnTheSpot(next)
        && last.metres() < CLOSE_METRES) {
      told.removeLast();
      told.add(told.removeLast().followedBy(last));
      add(told, next);
    } else {
      told.add(next);
    }
  }

  private Optional<Step> combined(Step first, Step second) {
    if (second.maneuver().type() == Maneuver.Type.NEW_NAME
        && second.street().isSameRoad(first.street())) {
      return Optional.of(first.followedBy(second));
    }
    if (!mayTurnRound(first) || !mayTurnRound(second)) {
      return Optional.empty();
    }
    Turn turn = first.turns().getFirst();
    Road out = second.turns().getFirst().out();
    double metres = first.metres();
    if (reverses(turn, out, metres)) {
      return Optional.of(told(first.followedBy(second), Maneuver.Type.TURN, Side.UTURN, out));
    }
    if (metres >= CLOSE_METRES || !isPlain(first) || !isPlain(second) || onlyGoesOn(first)) {
      return Optional.empty();
    }
    Maneuver maneuver = first.maneuver();
    Step both = first.followedBy(second);
    if (onlyGoesOn(second)) {
      return Optional.of(told(both, maneuver.type(), maneuver.side(), out).facing(first.bearing()));
    }
    Side side = Side.of(turn.angleTo(out));
    boolean isOneTurn =
        maneuver.side().hand() == side.hand()
            && second.maneuver().side().hand() == side.hand()
            && turn.bendTo(out) < REVERSAL_DEGREES
            && turn.choices().noneMatch(road -> Side.of(turn.angleTo(road)) == side);
    Maneuver.Type type =
        maneuver.type() == Maneuver.Type.END_OF_ROAD
            ? Maneuver.Type.END_OF_ROAD
            : Maneuver.Type.TURN;
    return isOneTurn && side.isBeyondSlight()
        ? Optional.of(told(both, type, side, out))
        : Optional.empty();
  }

  /** A step may turn round by itself: where two carriageways join, or by a gap with their name. */
  private Step asOneTurn(Step step) {
    Turn turn = step.turns().getFirst();
    double metres = 0;
    for (int i = 0; mayTurnRound(step) && i < step.pieces().size() && metres < MEDIAN_METRES; i++) {
      Road out = step.turns().get(i).out();
      if (out.street().isSameRoad(turn.in().street()) && reverses(turn, out, metres)) {
        return told(step, Maneuver.Type.TURN, Side.UTURN, out);
      }
      metres += step.pieces().get(i).metres();
    }
    return step;
  }

  /** Whether a road so far past a turn is the other carriageway of the one before it. */
  private boolean reverses(Turn turn, Road out, double metres) {
    Street before = turn.in().street();
    return turn.bendTo(out) >= REVERSAL_DEGREES
        && metres < (before.isSameRoad(out.street()) ? MEDIAN_METRES : CLOSE_METRES)
        && lookout.isOneWay(turn.in())
        && lookout.isOneWay(out);
  }

  /** A turn that stays on its road is told as such. */
  private static Step told(Step step, Maneuver.Type type, Side side, Road out) {
    boolean stays = step.turns().getFirst().in().street().isSameRoad(out.street());
    Maneuver.Type named =
        type == Maneuver.Type.TURN || type == Maneuver.Type.CONTINUE
            ? (stays ? Maneuver.Type.CONTINUE : Maneuver.Type.TURN)
            : type;
    return new Step(
        new Maneuver(named, side), out.street(), 0, out.bearing(), step.pieces(), step.turns());
  }

  private static boolean isPlain(Step step) {
    return PLAIN.contains(step.maneuver().type()) && !isOnTheSpot(step);
  }

  /** A trunk road's gap may be drawn as a slip road. */
  private static boolean mayTurnRound(Step step) {
    Maneuver.Type type = step.maneuver().type();
    return isPlain(step)
        || ((type == Maneuver.Type.OFF_RAMP || type == Maneuver.Type.MERGE) && !isOnTheSpot(step));
  }

  private static boolean isOnTheSpot(Step step) {
    return step.turns().getFirst().goesBack();
  }

  private static boolean onlyGoesOn(Step step) {
    Maneuver maneuver = step.maneuver();
    return maneuver.type() == Maneuver.Type.NEW_NAME
        || (maneuver.side() == Side.STRAIGHT && maneuver.type() != Maneuver.Type.FORK);
  }
}
