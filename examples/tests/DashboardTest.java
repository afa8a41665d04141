import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The dashboard stays open in a browser while things go wrong, and says no more than it knows. */
class DashboardTest {
  record Note(long id) {}

  record Job(long id, String text) {}

  record Waiter(long id) {}

  record Guess(long id) {}

  @SuppressWarnings("IdentifierName") // The HTTP API has an option of that name.
  record Book(long id, BigDecimal price, long page_size, String text) {}

  static class Failing implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Book.class, ids, Book::id);
      var notes = rules.table(Note.class, ids, Note::id);
      rules
          .rule("fail", rules.bag(Job.class, ids, Job::id))
          .fire((job, _) -> {
            throw new IllegalStateException(job.text());
          });
      rules
          .rule("wait", rules.bag(Waiter.class, ids, Waiter::id))
          .with(notes.existing(Waiter::id))
          .fire((_, _, _) -> {});
      rules
          .rule("guess", rules.bag(Guess.class, ids, Guess::id))
          .with(notes.existing(Guess::id))
          .when((guess, note) -> note.get().id() % guess.id() != 0)
          .fire((_, _, _) -> {});
    }
  }

  private final Cluster cluster = Cluster.shared();
  private final JsonNode nodes = cluster.nodes();
  private Space space;
  private Browser page;

  @BeforeAll
  static void needsABrowser() {
    Browser.assumeInstalled();
  }

  @BeforeEach
  void open() throws IOException, InterruptedException {
    cluster.client.deploy("failing", Failing.class, Deployment.withPartitions(4));
    space = cluster.client.space("failing", new Failing());
    page = new Browser(nodes.get(0).get("http").asString() + "/#space=failing");
    page.awaitText("#parked", "No task has failed.");
  }

  @AfterEach
  void close() {
    page.close();
    cluster.client.drop("failing");
  }

  private void parkForty() {
    space.write(LongStream.range(0, 40).mapToObj(id -> new Job(id, "x".repeat(500))).toList());
    page.awaitText("#parked-count", "1 to 10 of 40");
  }

  @Test
  void tuplesInDoubtAreCounted() {
    space.write(new Note(1));
    var taken =
        space.async().takeFor(Match.of(Note.class), 1, Optional.empty(), Duration.ofMinutes(1));
    taken.join().leaveInDoubt();
    page.awaitText("#figures", "1\nin doubt");
  }

  @Test
  void aHungNodeIsNamedAndTheOthersAreLinked() {
    page.awaitText("#health", "healthy");
    String pid = nodes.get(0).get("pid").toString();
    Command.run(new ProcessBuilder("sh", "-c", "kill -STOP " + pid)).ok();
    try {
      page.awaitText("#health", "out of date");
      assertThat(page.text("#problems")).contains("Node 1 at", "does not answer");
      assertThat(page.run("document.querySelector('#problems a').href").asString())
          .isEqualTo(nodes.get(1).get("http").asString() + "/#space=failing");
      assertThat(page.text("body")).doesNotContain("3 of 3 up", "No task has failed.");
    } finally {
      Command.run(new ProcessBuilder("sh", "-c", "kill -CONT " + pid)).ok();
    }
    page.awaitText("#node-count", "3 of 3 up");
  }

  @Test
  void withoutAMajorityTheFiguresAreUnknown() {
    parkForty();
    page.run(
        "document.querySelector('#partition-tiles span').dispatchEvent(new Event('pointerover', {bubbles: true}))");
    page.run(
        """
        window.contradictions = 0;
        new MutationObserver(() => contradictions += health.textContent === "healthy"
            && (silent.textContent !== "" || document.querySelector("#node-count").textContent !== "3 of 3 up"))
          .observe(document.body, {childList: true, subtree: true})\
        """);
    cluster.kill(1, 2);
    try {
      page.awaitText("#partition", "Partition 0: leader none");
      page.awaitText("#parked", "Unknown: 4 of 4 partitions did not answer");
      assertThat(page.text("#figures")).contains("unknown\nparked", "unknown\ntuples");
      assertThat(page.run("document.querySelector('#graph').textContent").asString())
          .contains("bag of unknown");
      assertThat(page.run("contradictions").asInt()).isZero();
      page.await(
          """
          [...document.querySelectorAll('#graph rect.rule')].every((box) =>
            box.nextSibling.nextSibling.getBBox().width <= box.getBBox().width)\
          """);
      assertThat(cluster.ok("cluster", "status")).contains("failed tasks: unknown");
    } finally {
      cluster.restart();
    }
    page.awaitText("#parked-count", "of 40");
  }

  @Test
  void parkedTasksArePagedAndAllCanBeActedOn() {
    parkForty();
    page.await(
        "document.querySelector('#parked button:last-child').getBoundingClientRect().right"
            + " <= document.querySelector('#parked').parentNode.getBoundingClientRect().right");
    for (String rows : List.of("11 to 20", "21 to 30", "31 to 40")) {
      page.click("#parked-next");
      page.awaitText("#parked-count", rows);
    }
    page.click("#discard-all");
    page.awaitText("#parked", "No task has failed.");
    assertThat(space.parked(1).total()).isZero();
  }

  @Test
  void equalParkedTuplesAreDiscardedOneByOne() {
    space.write(Collections.nCopies(14, new Job(1, "same")));
    for (int left = 14; left > 10; left--) {
      page.awaitText("#parked-count", "of " + left);
      page.click("#parked button:last-child");
    }
    page.awaitText("#parked-count", "of 10");
    assertThat(space.parked(1).total()).isEqualTo(10);
  }

  @Test
  void theTupleBrowserFollowsWritesAndPagesItsExplanations() {
    choose("Note");
    page.awaitText("#tuples", "No tuple matches.");
    space.write(new Note(777));
    page.awaitText("#tuples", "777");
    assertThat(page.text("#tuples-age")).contains("s ago");

    space.write(LongStream.range(0, 30).mapToObj(Waiter::new).toList());
    choose("Waiter");
    page.click("#explain");
    page.awaitText("#tuples-age", "1 to 20 of more");
    page.click("#next");
    page.await("document.querySelector('#tuples').rows.length === 11");

    filter("id", "5");
    page.click("#explain");
    page.await("document.querySelector('#tuples').rows.length === 2");
    space.write(new Note(5));
    page.awaitText("#tuples", "No tuple matches.");
  }

  @Test
  void aRowIsShownWholeAndAsItIsNow() {
    space.write(
        new Book(1, new BigDecimal("99999999999999.99"), 3, "word ".repeat(40) + "finale"),
        new Book(2, new BigDecimal("19.90"), 5, "before"));
    choose("Book");
    page.awaitText("#tuples", "before");
    assertThat(page.text("#tuples")).contains("99999999999999.99", "19.90");

    page.click("#tuples summary");
    space.write(new Book(2, BigDecimal.ONE, 5, "after"));
    page.awaitText("#tuples", "after");
    assertThat(page.text("#tuples")).contains("finale");

    filter("page_size", "5");
    page.click("#browse [type=submit]");
    page.awaitText("#tuples", "after");
    assertThat(page.text("#tuples")).doesNotContain("word");
  }

  @Test
  void theLabelsAgreeOnABlockedTaskAndOnAMissingSpace() {
    space.write(new Waiter(1));
    page.awaitText("#waiting", "No task can fire at this moment. 1 trigger waits");
    assertThat(page.text("#hot")).doesNotContain("Waiter");
    assertThat(page.run("document.querySelector('#graph').textContent").asString())
        .containsSubsequence("Waiter", "No rule reads these", "Book");

    page.run("location.hash = 'space=nosuch'");
    page.awaitText("main", "There is no space named nosuch");
    assertThat(page.text("main")).doesNotContain("Tuples");
  }

  @Test
  void aRetryThatFailsAgainIsAcknowledgedAndNamesStayWhole() {
    space.write(new Job(1, "some words ".repeat(30)));
    page.click("#parked button");
    page.awaitText("#parked-note", "Retried");
    page.await("document.querySelector('#parked button')?.disabled === false");
    page.await(
        """
        [...document.querySelectorAll('#parked td:first-child')].some((cell) => {
          const name = new Range();
          name.selectNodeContents(cell);
          return name.getClientRects().length === 1;
        })\
        """);
  }

  @Test
  void aGuardThatIsRetriedInVainIsNamedHereAndByExplain() {
    space.write(Collections.nCopies(2000, new Guess(1)));
    space.write(new Note(1));
    String advice = "The guard of 'guess' was retried in vain 2000 times";
    page.awaitText("#waiting", advice);
    assertThat(cluster.ok("explain", "--space", "failing")).contains(advice);
  }

  /** The page's next surveys say what a function makes of the true ones. */
  private void changeSurveys(String function) {
    page.run(
        """
        window.trueFetch ??= fetch;
        window.surveys = 0;
        window.fetch = async (url, options) => {
          const reply = await trueFetch(url, options);
          if (url.pathname !== "/v1/cluster") return reply;
          const cluster = await reply.json();
          (%s)(cluster, surveys++);
          return Response.json(cluster);
        }\
        """
            .formatted(function));
  }

  @Test
  void anIdleNodeThatDrainsOrIsSlowStaysInViewAmongMany() {
    changeSurveys(
        """
        (cluster, n) => {
          cluster.nodes = Array.from({length: 12}, (_, i) =>
            ({...cluster.nodes[0], id: i + 1, cpu_seconds: i < 10 ? n : 0}));
          Object.assign(cluster.nodes[10], {state: "draining", leading: 0, replicas: 7});
          cluster.nodes[11].slow = "its disk lags";
        }\
        """);
    page.await("surveys > 2");
    assertThat(page.text("#nodes")).containsPattern("11\\t.*draining.*0 of 7\\t.*\\n12\\t.*slow");
    assertThat(page.text("#node-count")).contains("12 of 12 up; amber is draining or slow");
    page.run(
        "document.querySelector('#node-tiles .warn:last-child').dispatchEvent(new Event('pointerover', {bubbles: true}))");
    page.awaitText("#node", "its disk lags");
  }

  @Test
  void leadsThatMoveRaiseNoAlarmAndOneThatStaysAwayDoes() {
    page.awaitText("#health", "healthy");
    page.run(
        """
        window.pills = [];
        const pill = document.querySelector("#health");
        new MutationObserver(() => pills.push(pill.textContent)).observe(pill, {childList: true})\
        """);
    String losing =
        "(cluster, n) => { cluster.available = false; cluster.spaces.find((it) => it.name === 'failing').partitions[%s].leader = 0; }";
    changeSurveys(losing.formatted("n % 4"));
    page.await("surveys > 3");
    assertThat(page.run("pills").toString()).doesNotContain("unavailable");

    changeSurveys(
        "(cluster, n) => { (%s)(cluster, n); cluster.nodes[1].state = 'down'; }"
            .formatted(losing.formatted("n % 4")));
    page.awaitText("#health", "partly unavailable");
    changeSurveys("() => {}");
    page.awaitText("#health", "healthy");

    changeSurveys(losing.formatted("0"));
    page.awaitText("#health", "partly unavailable");
  }

  @Test
  void aTallGraphLeavesTheParkedTasksWithinReach() {
    page.resize(1280, 200);
    page.await(
        """
        ((box) => box.clientHeight <= innerHeight && box.scrollHeight > box.clientHeight)(graph.parentNode)\
        """);
  }

  static class LongNames extends Failing {
    record AVeryLongNameOfATypeThatNoBoxHasRoomFor(long id) {}

    @Override
    public void define(Rules rules) {
      super.define(rules);
      var bag =
          rules.bag(
              AVeryLongNameOfATypeThatNoBoxHasRoomFor.class, rules.hashed(Long.class), it -> it.id);
      rules.rule("a rule whose name goes on ".repeat(3), bag).fire((_, _) -> {});
    }
  }

  @Test
  void aFilterOutlastsADeployAndLongNamesFitTheirBoxesOnAPhone() {
    space.write(List.of(new Note(1), new Book(5, BigDecimal.ONE, 1, "a"), new Note(2)));
    choose("Note");
    filter("id", "2");
    cluster.client.deploy("failing", LongNames.class, Deployment.DEFAULT);
    page.resize(390, 800);
    page.await("document.querySelector('#graph').textContent.includes('HasRoomFor')");

    assertThat(page.run("[type.value, filters.firstChild.value].join()").asString())
        .isEqualTo("Note,2");
    page.await(
        """
        [...document.querySelectorAll('#graph rect')].every((box) =>
          box.nextSibling.getBBox().width <= box.getBBox().width
            && box.nextSibling.getBoundingClientRect().height >= 11)\
        """);
  }

  private void filter(String field, String value) {
    page.run("document.querySelector('[placeholder=%s]').value = '%s'".formatted(field, value));
  }

  private void choose(String type) {
    page.run(
        "Object.assign(document.querySelector('#type'), {value: '%s'}).onchange()".formatted(type));
  }
}
