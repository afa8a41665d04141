package blackboard.core.agent;

import blackboard.core.room.Quota;
import blackboard.core.room.Surroundings;
import blackboard.core.room.Turnover;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.Optional;

/** A space that has replicas on this node: it keeps their program loaded at the newest revision. */
final class LocalSpace implements Surroundings {
  private final NodeConfig config;
  private final NodeParts parts;
  private final Jars jars;
  private final Turnover turnover;
  private final Runnable wake;
  private final Quota quota;
  private volatile Optional<Loaded> loaded = Optional.empty();
  private SpaceSpec wanted;
  private boolean loading;
  private int failedRevision;
  private String failure = "";

  /**
   * Makes a space with no program loaded.
   *
   * @param wake steps the space's partitions
   */
  LocalSpace(
      SpaceSpec spec,
      NodeConfig config,
      NodeParts parts,
      Jars jars,
      Turnover turnover,
      Runnable wake) {
    wanted = spec;
    this.config = config;
    this.parts = parts;
    this.jars = jars;
    this.turnover = turnover;
    this.wake = wake;
    quota = new Quota(parts.memory());
  }

  void want(SpaceSpec spec) {
    wanted = spec;
    if (loading || isReady() || failedRevision == spec.revision()) {
      return;
    }
    Loaded had = loaded.orElse(null);
    if (had != null
        && had.spec().program().equals(spec.program())
        && Arrays.equals(had.spec().layout(), spec.layout())) {
      publish(spec, had.schema());
      return;
    }
    loading = true;
    jars.get(
        spec.program(),
        jar -> {
          if (jar.isPresent()) {
            parts.background().execute(() -> load(spec, jar.get()));
          } else {
            // The program has been replaced meanwhile. The map that says so may have come already.
            loading = false;
            if (wanted.revision() > spec.revision()) {
              want(wanted);
            }
          }
        });
  }

  /** Runs off the loop thread, because declaring a program runs its author's code. */
  private void load(SpaceSpec spec, byte[] jar) {
    Runnable outcome;
    try {
      Schema schema = parts.loader().apply(jar, Layout.decode(spec.layout()));
      outcome = () -> publish(spec, schema);
    } catch (RuntimeException | LinkageError error) {
      outcome = () -> fail(spec, error);
    }
    Runnable report = outcome;
    parts
        .network()
        .execute(() -> {
          loading = false;
          report.run();
          want(wanted);
        });
  }

  private void publish(SpaceSpec spec, Schema schema) {
    loaded =
        Optional.of(
            loaded
                .map(last -> last.followedBy(spec, schema))
                .orElseGet(() -> new Loaded(spec, schema)));
    wake.run();
  }

  private void fail(SpaceSpec spec, Throwable error) {
    failedRevision = spec.revision();
    failure =
        "%s: %s; deploy a corrected program or roll back"
            .formatted(spec.loadFailure(), error.getMessage());
    parts.events().log(failure);
  }

  String name() {
    return wanted.name();
  }

  boolean isReady() {
    return loaded.filter(program -> program.spec().revision() >= wanted.revision()).isPresent();
  }

  Optional<String> problem() {
    return failedRevision == wanted.revision() ? Optional.of(failure) : Optional.empty();
  }

  @Override
  public long nanos() {
    return parts.network().nanos() + parts.skippedNanos().getAsLong();
  }

  @Override
  public Optional<Loaded> program() {
    return loaded;
  }

  @Override
  public Optional<String> full() {
    return parts.full();
  }

  @Override
  public Quota quota() {
    return quota;
  }

  @Override
  public long queueBytes() {
    return config.queueBytes();
  }

  @Override
  public Turnover turnover() {
    return turnover;
  }
}
