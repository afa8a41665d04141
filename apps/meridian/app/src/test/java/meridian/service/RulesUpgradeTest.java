package meridian.service;

import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.OpenToWriters;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.SpaceInfo;
import java.nio.file.Path;
import java.util.List;
import meridian.index.MeridianSpace;
import meridian.index.load.ProfileList;
import meridian.rules.transit.Message;
import meridian.rules.transit.Transit;
import meridian.transit.FeedText;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import meridian.transit.store.TransitSpace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class RulesUpgradeTest {
  /** It has all of this release's types, so only its code tells them apart. */
  @OpenToWriters(Message.class)
  public static final class EarlierTransit implements Program {
    @Override
    public void define(Rules rules) {
      new Transit().define(rules);
    }
  }

  @TempDir Path folder;

  @Test
  void everySpaceKeepsItsRulesUntilFinalizeAndThenGetsThisReleases() throws Exception {
    try (FeedRig rig = FamilyFixture.restored(folder)) {
      deployEarlierTransit(rig);
      List<String> released = programs(rig);
      rig.serve(_ -> {});
      rig.ok("POST /v1/traffic", "5,105,closed");
      assertThat(trucksRows(rig)).hasSize(4);
      var list = new ProfileList(rig.node.client(), FeedRig.SPACE, _ -> {});
      list.check(new ProfileList.Entry("truck", "", true, 90), true);
      loadTimetable(rig, FeedRig.SPACE);
      assertThatThrownBy(() -> loadTimetable(rig, "other")).hasMessageContaining("finalize");
      assertThat(programs(rig)).isEqualTo(released);

      rig.node.finalizeUpgrade();

      while (!specs(rig).subList(0, 2).stream().allMatch(MeridianSpace::hasCurrentRules)
          || !TransitSpace.hasCurrentRules(specs(rig).getLast())) {
        Thread.sleep(50);
      }
      assertThat(programs(rig)).isNotEqualTo(released);
      assertThat(trucksRows(rig)).hasSize(4);
    }
  }

  @Test
  void aMessageUnderTheEarlierRulesStaysInForceAndItsRepeatChangesNothing() throws Exception {
    try (FeedRig rig = FamilyFixture.restored(folder)) {
      loadTimetable(rig, FeedRig.SPACE);
      var client = new TransitClient(rig.serve(_ -> {}).url());
      String journey = "/v1/journeys?from_stop=A&to_stop=B&depart_at=2026-06-01T05:00:00Z";
      JsonNode first = ok(client.post("", TimetableFaultsTest.late(1), "Idempotency-Key", "k"));
      ok(client.post("", TimetableFaultsTest.late(2)));
      assertThat(ok(client.get(journey)).toString()).contains("T08:02");

      rig.node.finalizeUpgrade();
      while (!TransitSpace.hasCurrentRules(specs(rig).getLast())) Thread.sleep(50);

      assertThat(ok(client.post("", TimetableFaultsTest.late(1), "Idempotency-Key", "k")))
          .isEqualTo(first);
      assertThat(ok(client.get(journey)).toString()).contains("T08:02");
      ok(client.post("", TimetableFaultsTest.late(3), "Idempotency-Key", "l"));
      assertThat(ok(client.get(journey)).toString()).contains("T08:03");
    }
  }

  @Test
  void theCommandProtectsTheCarsProfilesAndTimetablesAndNoNamesake() throws Exception {
    try (FeedRig rig = FamilyFixture.restored(folder)) {
      String namesake = FeedRig.SPACE + "-drill";
      rig.node.client().deploy(namesake, EarlierTransit.class, Deployment.withPartitions(1));
      String launcher = Path.of(System.getProperty("blackboard.home"), "blackboard").toString();
      Process protect =
          new ProcessBuilder(
                  launcher,
                  "protect",
                  "--cluster=" + rig.node.address(),
                  "--space=" + FeedRig.SPACE)
              .redirectErrorStream(true)
              .start();
      String said = protect.inputReader().readAllAsString();

      assertThat(protect.waitFor()).as(said).isZero();
      for (String member : FamilyFixture.SPACES) {
        assertThatThrownBy(() -> rig.node.client().drop(member)).hasMessageContaining("protected");
      }
      rig.node.client().drop(namesake);
    }
  }

  @Test
  void aLoadReplacesTheTimetablesRulesWhereNoServiceMay() throws Exception {
    try (FeedRig rig = FamilyFixture.restored(folder)) {
      rig.node.finalizeUpgrade();
      deployEarlierTransit(rig);
      assertThat(TransitSpace.hasCurrentRules(specs(rig).getLast())).isFalse();
      loadTimetable(rig, FeedRig.SPACE);
      assertThat(specs(rig).getLast()).matches(TransitSpace::hasCurrentRules);
    }
  }

  private static void deployEarlierTransit(FeedRig rig) {
    rig.node
        .client()
        .deploy(FamilyFixture.SPACES.getLast(), EarlierTransit.class, Deployment.DEFAULT);
  }

  private void loadTimetable(FeedRig rig, String space) {
    var feed = GtfsFeed.read("town", FeedText.small().zip(folder.resolve("feed.zip")));
    new TimetableLoader(rig.node.client(), space, _ -> {})
        .load(List.of(feed), true, Deployment.withPartitions(2));
  }

  private static JsonNode trucksRows(FeedRig rig) {
    return rig.ok("GET /v1/traffic?profile=truck", "").path("rows");
  }

  private static List<SpaceInfo> specs(FeedRig rig) {
    return FamilyFixture.SPACES.stream()
        .map(name -> rig.node.client().find(name).orElseThrow())
        .toList();
  }

  private static List<String> programs(FeedRig rig) {
    return specs(rig).stream().map(SpaceInfo::program).toList();
  }
}
