package meridian.index.load;

import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.index.build.Share;
import meridian.rules.Catalog;
import meridian.rules.IdPage;

/**
 * A loader's right to write into an unfinished load. Loaders write the same cells, so they may
 * overlap until weights begin to change. After that a late cell would undo a repair. So the latest
 * first share takes over from any earlier one, and it closes the load to the other shares before it
 * changes a weight.
 *
 * <p>Each such change of the label is followed by a fence; see {@link Permit}.
 */
public final class LoadRight {
  /** A page of no map, which says what is being loaded for as long as that takes. */
  private static final long LABEL_KEY = -1;

  /** The label's row holds the fingerprint in place of ids, and the rest in place of vertices. */
  private record Label(long[] fingerprint, long owner, boolean closed) {
    static Optional<Label> of(Space space) {
      return space
          .read(Match.of(IdPage.class).at(LABEL_KEY))
          .map(page -> new Label(page.ids(), page.vertices()[0], page.vertices()[1] != 0));
    }

    IdPage row() {
      return new IdPage(LABEL_KEY, fingerprint, new long[] {owner, closed ? 1 : 0});
    }
  }

  private final Space space;
  private final Share share;
  private final long[] fingerprint;
  private final long loader = UUID.randomUUID().getLeastSignificantBits();
  private final Permit permit;

  public LoadRight(Blackboard cluster, Space space, Share share, long[] input) {
    this.space = space;
    this.share = share;
    fingerprint = fingerprint(input, space);
    permit = new Permit(cluster, space, this::check);
    if (share.isFirst()) {
      Label label = unfinishedLabel();
      relabel(new Label(fingerprint, loader, label.closed));
    } else {
      check();
    }
  }

  /**
   * Marks a new space as being for loads of this input. A deploy that was held up may have found
   * another loader's space, so this leaves any label or graph alone.
   */
  public static void label(Blackboard cluster, Space space, long[] input) {
    var permit =
        new Permit(
            cluster,
            space,
            () -> {
              throw lost();
            });
    if (Label.of(space).isEmpty() && !isServed(space)) {
      permit.save(List.of(new Label(fingerprint(input, space), 0, false).row()));
      space.freshVersion();
    }
  }

  static boolean isLabelled(Space space, long[] input) {
    long[] fingerprint = fingerprint(input, space);
    return Label.of(space).filter(it -> Arrays.equals(it.fingerprint, fingerprint)).isPresent();
  }

  /**
   * Adds the count of partitions to the input's fingerprint. The cells' names depend on it, and a
   * restore may copy the label into a space with another.
   */
  private static long[] fingerprint(long[] input, Space space) {
    return LongStream.concat(LongStream.of(input), LongStream.of(space.spec().partitions()))
        .toArray();
  }

  /** Throws unless this loader may still write. */
  void check() {
    var _ = ownLabel();
  }

  /** Saves tuples, which may be sent twice, unless this loader has lost its right. */
  public CompletableFuture<Saved> write(List<Record> tuples) {
    return permit.write(tuples);
  }

  /** Returns once no other loader can write. */
  public void close() {
    relabel(new Label(ownLabel().fingerprint, loader, true));
  }

  void finish(Catalog catalog) {
    permit.save(List.of(catalog));
    space.remove(Match.of(IdPage.class).at(LABEL_KEY));
    permit.fence();
  }

  private void relabel(Label label) {
    permit.save(List.of(label.row()));
    permit.fence();
    permit.renew();
  }

  private Label ownLabel() {
    Label label = unfinishedLabel();
    if (share.isFirst() ? label.owner != loader : label.closed) {
      throw lost();
    }
    return label;
  }

  private Label unfinishedLabel() {
    return Label.of(space)
        .filter(label -> Arrays.equals(label.fingerprint, fingerprint) && !isServed(space))
        .orElseThrow(LoadRight::lost);
  }

  private static boolean isServed(Space space) {
    return space.read(Match.of(Catalog.class).at(Catalog.KEY)).isPresent();
  }

  static BadInputException lost() {
    return new BadInputException("this loader stops, because another has taken its work over");
  }
}
