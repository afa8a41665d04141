package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CampaignTest {
  private static final int SEEDS = 500;

  @Test
  void aFixedShareOfSeedsPassesAndReachesTheRarePaths() {
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    Campaign campaign = Campaign.run(1, SEEDS, Focus.NONE, threads, 3, _ -> {});

    assertThat(campaign.failures().stream().map(Campaign.Outcome::report)).isEmpty();
    assertThat(campaign.seedCount()).isEqualTo(SEEDS);
    assertThat(
            List.of(
                "channels: message repeated",
                Auditor.ROOM_ASKED,
                "client: finishes seen under load",
                "client: tuple UNKNOWN",
                "control: a drained node left",
                "disk: no room for a write",
                "disk: unsynced write torn",
                ExpiringHolds.SAVED_IN_TIME,
                "fault: old disk",
                "log: a follower was overtaken by an image",
                "network: a receiver pushed back",
                "node: stopped by a failed sync",
                Nemesis.SHORT_START,
                "program: upgrade",
                "raft: a leader was deposed with work uncommitted",
                "snapshots: followed by their changes",
                "tiers: gained, and runs came apart",
                "tiers: gained, and stayed joint",
                "checks of promise 5"))
        .allSatisfy(path -> assertThat(campaign.timesReached(path)).as(path).isPositive());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void aFewSeedsOfEachFocusPass(Focus focus) {
    Campaign campaign = Campaign.run(1, 40, focus, 2, 3, _ -> {});
    assertThat(campaign.failures().stream().map(Campaign.Outcome::report)).isEmpty();
    assertThat(campaign.timesReached("fault: power cut all")).isPositive();
    if (focus == Focus.LOSSES) {
      assertThat(List.of(Nemesis.TWO_SPOILT, Nemesis.TWO_LOST))
          .allMatch(path -> campaign.timesReached(path) > 0);
    }
  }

  @Test
  void aSeedTellsTheSameStoryInAnotherJvm() throws Exception {
    int seeds = 25;
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--fingerprints",
                "--threads=1",
                "--seeds=" + seeds)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<String> here =
        LongStream.rangeClosed(1, seeds)
            .mapToObj(seed ->
                seed
                    + " "
                    + Long.toHexString(Campaign.runSeed(seed, Focus.NONE, _ -> {}).fingerprint()))
            .toList();

    assertThat(other.inputReader().lines().toList()).isEqualTo(here).doesNotHaveDuplicates();
  }
}
