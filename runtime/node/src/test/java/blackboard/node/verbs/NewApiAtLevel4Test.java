package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code SampleBytesTest} lets the API grow only by what a deploy refuses at level 4. */
class NewApiAtLevel4Test {
  record Job(long id) {}

  record Row(long id) {}

  record Paced() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      rules.pace(Duration.ofMillis(250));
      rules.table(Row.class, rules.hashed(Long.class), Row::id);
    }
  }

  record FiveInputs() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var rows = rules.table(Row.class, ids, Row::id);
      rules
          .rule("join", rules.bag(Job.class, ids, Job::id))
          .with(rows.existing(_ -> 1L))
          .with(rows.existing(_ -> 2L))
          .with(rows.existing(_ -> 3L))
          .with(rows.existing(_ -> 4L))
          .with(rows.existing(_ -> 5L))
          .fire((_, _, _, _, _, _, _) -> {});
    }
  }

  record Counts(long id, int[] counts) {}

  record Adding() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules
          .rule("add", rules.bag(Job.class, ids, Job::id))
          .with(rules.table(Counts.class, ids, Counts::id).slot())
          .fire((_, row, _) -> row.inPlace().ints(Counts::counts).add(0, 2, 1));
    }
  }

  @Test
  void addingInPlaceIsRefused(@TempDir Path folder) {
    try (Embedded node = Embedded.start(folder, 4)) {
      assertThatThrownBy(() -> node.deploy(new Adding()))
          .hasMessageContainingAll("add()", "cluster finalize");
    }
  }

  record Indexed() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Row.class, rules.hashed(Long.class), Row::id).index().on(Row::id);
    }
  }

  record Retrying() implements Program {
    record Failed(long id) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var failed = rules.bag(Failed.class, ids, Failed::id);
      rules.bag(Job.class, ids, Job::id).retry(3, Duration.ZERO, failed, it -> new Failed(it.id()));
    }
  }

  @Test
  void anIndexIsRefused(@TempDir Path folder) {
    try (Embedded node = Embedded.start(folder, 4)) {
      assertThatThrownBy(() -> node.deploy(new Indexed()))
          .hasMessageContainingAll("index()", "cluster finalize");
    }
  }

  @Test
  void retriesAreRefusedUntilTheUpgradeIsFinalized(@TempDir Path folder) {
    try (Embedded node = Embedded.start(folder, 4)) {
      assertThatThrownBy(() -> node.deploy(new Retrying()))
          .hasMessageContainingAll("retry()", "cluster finalize");
      node.finalizeUpgrade();
      node.deploy(new Retrying());
    }
  }

  record Versioned() implements Program {
    @Override
    public void define(Rules rules) {
      rules.dataVersion(1);
      rules.table(Row.class, rules.hashed(Long.class), Row::id);
    }
  }

  @Test
  void aDataVersionIsRefused(@TempDir Path folder) {
    try (Embedded node = Embedded.start(folder, 4)) {
      assertThatThrownBy(() -> node.deploy(new Versioned()))
          .hasMessageContainingAll("dataVersion()", "cluster finalize");
    }
  }

  @Test
  void aPaceAndAFifthInputAreRefused(@TempDir Path folder) {
    try (Embedded node = Embedded.start(folder, 4)) {
      assertThatThrownBy(() -> node.deploy(new Paced()))
          .hasMessageContainingAll("pace()", "cluster finalize");
      assertThatThrownBy(() -> node.deploy(new FiveInputs()))
          .hasMessageContainingAll("five inputs", "cluster finalize");
    }
  }
}
