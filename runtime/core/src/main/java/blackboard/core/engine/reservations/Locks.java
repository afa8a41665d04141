package blackboard.core.engine.reservations;

import blackboard.core.engine.tuples.Spot;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who holds and who waits for this partition's keys. A claim joins the lines of all its keys at one
 * moment, so claims are in one order here: none can deadlock with another, and none starves.
 */
public final class Locks {
  private final Map<Spot, Line> lines = new HashMap<>();
  private final ArrayDeque<Claim> granted = new ArrayDeque<>();

  /** A wish to hold some keys. */
  public static final class Claim {
    private final List<Spot> spots;
    private final Runnable onGrant;
    private int linesToWait;
    private boolean released;

    private Claim(List<Spot> spots, Runnable onGrant) {
      this.spots = spots;
      this.onGrant = onGrant;
    }
  }

  private static final class Line {
    Claim holder;
    @Nullable ArrayDeque<Claim> behind;

    /** Whether the key changed while held, which its holder cannot have seen. */
    boolean touched;

    /** How often it has passed to the next in line. */
    long turns;

    Line(Claim holder) {
      this.holder = holder;
    }
  }

  public boolean isEmpty() {
    return lines.isEmpty();
  }

  public boolean isHeld(Spot spot) {
    return !lines.isEmpty() && lines.containsKey(spot);
  }

  /** Queues for distinct keys. Even if they are free, {@code onGrant} runs only in its turn. */
  public Claim claim(Collection<Spot> spots, Runnable onGrant) {
    return queue(new Claim(List.copyOf(spots), onGrant), false);
  }

  /** Has the keys next, ahead of all who wait. For their holder, to keep them past its own turn. */
  Claim seize(Collection<Spot> spots) {
    return queue(new Claim(List.copyOf(spots), () -> {}), true);
  }

  private Claim queue(Claim claim, boolean first) {
    for (Spot spot : claim.spots) {
      Line line = lines.putIfAbsent(spot, new Line(claim));
      if (line != null) {
        if (line.behind == null) {
          line.behind = new ArrayDeque<>(2);
        }
        if (first) {
          line.behind.addFirst(claim);
        } else {
          line.behind.addLast(claim);
        }
        claim.linesToWait++;
      }
    }
    if (claim.linesToWait == 0) {
      granted.add(claim);
    }
    return claim;
  }

  /** Gives up a claim, whether or not it was granted. */
  public void release(Claim claim) {
    claim.released = true;
    for (Spot spot : claim.spots) {
      Line line = Objects.requireNonNull(lines.get(spot));
      if (line.holder != claim) {
        Objects.requireNonNull(line.behind).remove(claim);
      } else if (line.behind == null || line.behind.isEmpty()) {
        lines.remove(spot);
      } else {
        line.holder = line.behind.remove();
        line.touched = false;
        line.turns++;
        if (--line.holder.linesToWait == 0) {
          granted.add(line.holder);
        }
      }
    }
  }

  /** A count that grows while any of these keys' lines moves, for as long as one waits in them. */
  public long turns(Collection<Spot> spots) {
    long turns = 0;
    for (Spot spot : spots) {
      Line line = lines.get(spot);
      turns += line == null ? 0 : line.turns;
    }
    return turns;
  }

  public boolean hasGranted() {
    return !granted.isEmpty();
  }

  /** Tells the oldest claim that has all its keys; false if there is none. */
  public boolean runGranted() {
    Claim claim = granted.poll();
    if (claim != null && !claim.released) {
      claim.onGrant.run();
    }
    return claim != null;
  }

  public void touch(Spot spot) {
    Line line = lines.get(spot);
    if (line != null) {
      line.touched = true;
    }
  }

  public boolean wasTouched(Spot spot) {
    Line line = lines.get(spot);
    return line != null && line.touched;
  }
}
