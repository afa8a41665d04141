package meridian.osm;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row gives its results for the car, the truck, the bike and the walker, in that order. */
class ProfileTagsTest {
  private static final List<Profile> SHIPPED =
      ProfileFile.SHIPPED.stream().map(name -> ProfileFile.named(name).profile()).toList();

  private static Map<String, String> tags(String text) {
    return Arrays.stream(text.split(",", -1))
        .map(tag -> tag.split("=", 2))
        .collect(toMap(tag -> tag[0], tag -> tag[1], (_, later) -> later));
  }

  private static String forEach(Function<Profile, Object> result) {
    return SHIPPED.stream().map(result).map(String::valueOf).collect(Collectors.joining(" "));
  }

  private static char letter(Verdict verdict) {
    return verdict.access().name().charAt(0);
  }

  /** Forward and backward are Open, Local, Private or Closed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          maxheight=3.9 > OO CC OO OO
          maxheight=4 > OO OO OO OO
          maxheight=below_default > OO CC OO OO
          maxweight:forward=7.5 > OO CO OO OO
          maxweightrating:hgv=3.5 > OO CC OO OO
          maxweight=7.5,maxweight:hgv=none > OO OO OO OO
          maxweight:goods=3.5 > OO CC OO OO
          maxheight:lanes=3|3 > OO CC OO OO
          maxheight:lanes=3| > OO OO OO OO
          maxheight:lanes:forward=3|4.2 > OO OO OO OO
          maxheight:physical:lanes:backward=3|3.5 > OO OC OO OO
          hgv=yes,hgv_articulated=no > OO CC OO OO
          oneway:motorcar=yes > OC OC OO OO
          oneway:motorcar=yes,oneway:hgv=no > OC OO OO OO
          oneway=yes,oneway:motorcar=no > OO OC OC OO
          maxaxleload=10 > OO CC OO OO
          maxlength=12 > OO CC OO OO
          width=2.4 > OO CC OO OO
          hgv=no > OO CC OO OO
          hgv=destination > OO LL OO OO
          goods=no > OO CC OO OO
          motorcar=no > CC CC OO OO
          motorcar=no,hgv=designated > CC OO OO OO
          motor_vehicle=no,motorcar=yes > OO CC OO OO
          vehicle=no > CC CC CC OO
          access=no,foot=yes > CC CC CC OO
          bicycle=use_sidepath > OO OO CC OO
          motorroad=yes > OO OO CC CC
          highway=motorway > OC OC CC CC
          highway=footway > CC CC OO OO
          highway=steps,bicycle=no > CC CC CC OO
          highway=pedestrian,area=yes > CC CC OO OO
          highway=path,sac_scale=alpine_hiking > CC CC CC CC
          highway=service,service=parking_aisle > LL LL OO OO
          oneway=yes > OC OC OC OO
          oneway=yes,oneway:bicycle=no > OC OC OO OO
          oneway=yes,cycleway:left=opposite_lane > OC OC OO OO
          oneway:hgv=yes,oneway:foot=-1 > OO OC OO CO
          junction=roundabout > OC OC OC OO
          route=ferry,foot=yes > CC CC OO OO
          route=ferry,foot=yes,motorcar=yes > OO OO OO OO
          route=shuttle_train > OO OO CC CC
          maxheight:legal=3.8 > OO CC OO OO
          maxheight=3m80 > OO CC OO OO
          hgv=local > OO LL OO OO
          'access:conditional=no @ (weight>60 OR length>12)' > OO CC OO OO
          'access:conditional=no @ (weight<3.5)' > CC OO OO OO
          'access:conditional=no @ weight>60; length>12' > OO CC OO OO
          'access:conditional=no @ (weight>60 AND wet OR length>12)' > OO CC OO OO
          oneway=yes,oneway:conditional=no @ destination > OC OC OC OO
          oneway=yes,oneway:conditional=no @ 24/7 > OO OO OO OO
          motorcar:lanes=no|no > CC CC OO OO
          goods:lanes:forward=no > OO CO OO OO
          motorcar=no,hour_on=07:00 > OO OO OO OO
          'hgv:conditional=no @ (weight>7.5)' > OO CC OO OO
          'access:conditional=destination @ length>12' > OO LL OO OO
          'hgv:conditional=no @ (weight>7.5 AND 22:00-06:00)' > OO OO OO OO
          maxweight=7.5,maxweight:conditional=none @ destination > OO LL OO OO
          maxweight=7.5,maxweight:destination=none > OO LL OO OO
          maxweight=7.5,maxweight:conditional=none @ destination,maxheight=3 > OO CC OO OO
          motor_vehicle=no,hgv:conditional=yes @ delivery > CC PP OO OO
          hgv:conditional=yes @ delivery > OO OO OO OO
          highway=pedestrian,hgv:conditional=yes @ delivery > CC CC OO OO
          highway=steps,conveying=backward > CC CC CO CO
          highway=steps,conveying=yes,oneway=yes > CC CC OC OC
          oneway=-1,cycleway:left:oneway=-1 > CO CO CO OO
          oneway=-1,cycleway:left:oneway=yes > CO CO OO OO
          """)
  void ways(String tags, String wanted) {
    assertThat(
            forEach(profile -> {
              WayUse use = WayUse.of(tags("highway=primary," + tags), profile).orElseThrow();
              return "" + letter(use.forward().verdict()) + letter(use.backward().verdict());
            }))
        .isEqualTo(wanted);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          highway=motorway,maxspeed=130 > 111 90 0 0
          highway=primary,maxspeed=100,maxspeed:hgv=60 > 75 51 15 5
          highway=primary,maxspeed=30,maxspeed:hgv=80 > 26 26 15 5
          highway=footway > 0 0 4 5
          highway=footway,bicycle=yes > 0 0 12 5
          highway=cycleway,bicycle=dismount > 0 0 4 5
          highway=residential,surface=gravel > 20 14 12 5
          """)
  void speeds(String tags, String wanted) {
    assertThat(
            forEach(profile ->
                Math.round(
                    WayUse.of(tags(tags), profile).orElseThrow().forward().kilometresPerHour())))
        .isEqualTo(wanted);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          barrier=bollard > C C O O
          barrier=stile > C C C O
          barrier=wall > C C C C
          barrier=height_restrictor > O C O O
          barrier=height_restrictor,access=yes > O C O O
          barrier=height_restrictor,maxheight=4.2 > O O O O
          barrier=gate,maxwidth=2.3 > O C O O
          barrier=gate,locked=yes,foot=yes > C C C O
          maxheight=3.5 > O C O O
          barrier=arch,access=yes > O C O O
          barrier=arch,hgv=yes > O O O O
          highway=crossing,bicycle=no,foot=no,motor_vehicle=no > O O O O
          highway=crossing,barrier=gate,access=no > C C C C
          highway=traffic_signals,bicycle=no > O O O O
          highway=traffic_signals,motor_vehicle=no > C C O O
          highway=traffic_signals,crossing=traffic_signals,motor_vehicle=no > O O O O
          railway=crossing,bicycle=no,foot=no > O O O C
          railway=crossing,access=no > C C C C
          barrier=gate,maxweight=7.5,maxweight:conditional=none @ delivery > O P O O
          """)
  void nodes(String tags, String wanted) {
    assertThat(forEach(profile -> letter(Barriers.judge(tags(tags), profile)))).isEqualTo(wanted);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          restriction=no_left_turn > true true true false
          restriction=no_left_turn,except=bicycle;hgv > true false false false
          restriction=no_left_turn,except=motorcar > false true true false
          restriction:hgv=no_left_turn > false true false false
          'restriction:conditional=no_left_turn @ (length>12)' > false true false false
          type=restriction:hgv,restriction=no_left_turn > false true false false
          """)
  void turnRestrictions(String tags, String wanted) {
    var head = new Elements.Head(1, 1, false, tags("type=restriction," + tags));
    assertThat(forEach(it -> Restriction.of(head, List.of(), it, new Report()).isPresent()))
        .isEqualTo(wanted);
  }

  @ParameterizedTest
  @CsvSource({"ref=N237", "name=Low Lane", "operator=Dock"})
  void anyTagCanBeImpassable(String tag) {
    String file = "{\"name\":\"tanker\",\"like\":\"truck\",\"impassable\":[\"" + tag + "\"]}";
    var uses = new WayUses(ProfileFile.parse(file, "tanker.json").profile());
    assertThat(uses.of(tags("highway=primary")).orElseThrow().isClosed()).isFalse();
    assertThat(uses.of(tags("highway=primary," + tag)).orElseThrow().isClosed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          hgv=no > O C
          hgv_articulated=no > O C
          goods=no > C C
          motorcar=no > C C
          motor_vehicle=no,hgv=yes > C O
          motor_vehicle=no,goods=yes > O C
          maxheight:hgv=3 > O C
          """)
  void onlyAHeavyTruckObeysTheTagsForThose(String tags, String wanted) {
    String file =
        """
        {"name":"van","like":"truck","size":{"weight":WEIGHT},"if_tagged":{"busway":"hgv"}}\
        """;
    assertThat(
            Stream.of("3.5", "3.6")
                .map(weight ->
                    ProfileFile.parse(file.replace("WEIGHT", weight), "van.json").profile())
                .map(it -> WayUse.of(tags("highway=primary," + tags), it).orElseThrow())
                .map(it -> "" + letter(it.forward().verdict())))
        .containsExactly(wanted.split(" "));
  }

  @Test
  void aFileChangesOnlyWhatItNames() {
    Profile van =
        ProfileFile.parse(
                """
                {"name": "van", "like": "truck", "top_speed": null,
                 "size": {"weight": 3.5}, "speeds": {"motorway": null, "track": 12}}\
                """,
                "van.json")
            .profile();
    assertThat(van.size()).isEqualTo(new Profile.Size(2.55, 4, 16.5, 3.5, 3.5, 3.5));
    assertThat(van.topSpeed()).isZero();
    assertThat(van.speeds()).doesNotContainKey("motorway").containsKeys("track", "trunk");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      quoteCharacter = '`',
      textBlock =
          """
          [] > is a JSON object
          {"name":"a", > this is not JSON
          {"like":"truck"} > give the profile a name
          {"name":"A b","like":"truck"} > small letters
          {"name":"transit","like":"truck"} > is taken
          {"name":"a","like":"boat"} > like must be one of
          {"name":"a","like":"truck","height":3} > has no field 'height'
          {"name":"a","like":"truck","size":{"hieght":3}} > has no field 'hieght'
          {"name":"a","like":"truck","size":{"height":"3 m"}} > must be a number
          {"name":"a","like":"truck","size":3} > must be a JSON object
          {"name":"a","like":"truck","speeds":{"primary":0}} > from 1 to 500
          {"name":"a","like":"truck","access":["bus"]} > which access lacks
          {"name":"a","like":"truck","impassable":["mud"]} > a list of tags
          {"name":"car","like":"bike"} > must be driving
          {"name":"a"} > travel must be
          """)
  void aBadFileIsToldWhatIsWrong(String text, String wanted) {
    assertThatThrownBy(() -> ProfileFile.parse(text, "my.json"))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("my.json")
        .hasMessageContaining(wanted);
  }
}
