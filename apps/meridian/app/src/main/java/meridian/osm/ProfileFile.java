package meridian.osm;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A {@link Profile} and its JSON.
 *
 * @param text what was written, which a later release of the map reads again
 */
public record ProfileFile(Profile profile, String text) {
  public static final List<String> SHIPPED = List.of(Profile.CAR, "truck", "bike", Profile.FOOT);

  private static final int MOST_BYTES = 64 << 10;
  private static final int LEAST_SPEED = 1;
  private static final int MOST_SPEED = 500;
  private static final double LIGHT_TONNES = 3.5;

  /** It ends a space's name, and stands in URLs. */
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,19}");

  /** The timetables' space ends in the one, and OSRM's clients call the car the other. */
  private static final Set<String> TAKEN_NAMES = Set.of("transit", "driving");

  private static final List<String> FIELDS =
      List.of(
          "name",
          "like",
          "travel",
          "access",
          "barred_with",
          "size",
          "top_speed",
          "speeds",
          "ferry_speed",
          "if_tagged",
          "tagged_speed",
          "passes",
          "impassable");
  private static final List<String> MEASURES =
      List.of("width", "height", "length", "weight", "weight_rating", "axle_load");

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .build();

  public static ProfileFile car() {
    return named(Profile.CAR);
  }

  /** One that is shipped, or else a file. */
  public static ProfileFile named(String nameOrFile) {
    if (SHIPPED.contains(nameOrFile)) {
      return parse(shippedText(nameOrFile), nameOrFile);
    }
    Path file = Path.of(nameOrFile);
    if (!Files.isRegularFile(file)) {
      throw new BadInputException(
          "the profile %s is no file, and none of %s"
              .formatted(nameOrFile, String.join(", ", SHIPPED)));
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MOST_BYTES + 1);
      if (bytes.length > MOST_BYTES) {
        throw new BadInputException(file + ": a profile has at most " + MOST_BYTES + " bytes");
      }
      return parse(new String(bytes, StandardCharsets.UTF_8).replace("\ufeff", ""), nameOrFile);
    } catch (IOException e) {
      throw new BadInputException("cannot read " + file + ": " + e.getMessage());
    }
  }

  /** {@code source} names the text in an error. */
  public static ProfileFile parse(String text, String source) {
    try {
      return new ProfileFile(profileOf(completed(text)), text);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " line " + e.getLocation().getLineNr();
      throw new BadInputException(source + line + ": this is not JSON: " + e.getOriginalMessage());
    } catch (BadInputException e) {
      throw new BadInputException(source + ": " + e.getMessage());
    }
  }

  private static String shippedText(String name) {
    try (InputStream in = ProfileFile.class.getResourceAsStream(name + ".json")) {
      return new String(Objects.requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With all that it takes from the profile that it is like. A null takes an entry away. */
  private static ObjectNode completed(String text) {
    if (!(JSON.readTree(text) instanceof ObjectNode own)) {
      throw new BadInputException("a profile is a JSON object");
    }
    requireKnown(own, FIELDS, "a profile");
    require(own.hasNonNull("name"), "give the profile a name");
    ObjectNode all = JSON.createObjectNode();
    if (own.has("like")) {
      String other = own.path("like").asString("");
      require(SHIPPED.contains(other), "like must be one of " + String.join(", ", SHIPPED));
      all = completed(shippedText(other));
    }
    for (Map.Entry<String, JsonNode> field : own.properties()) {
      if (field.getValue() instanceof ObjectNode entries) {
        ObjectNode merged =
            all.path(field.getKey()) instanceof ObjectNode known ? known : all.objectNode();
        all.set(field.getKey(), merged.setAll(entries).removeNulls());
      } else {
        all.set(field.getKey(), field.getValue());
      }
    }
    all.removeNulls();
    if (own.path("like").asString("").equals("truck") && !own.has("access")) {
      double rating = size(all).weightRating();
      if (rating > 0 && rating <= LIGHT_TONNES) makeLight(all, own);
    }
    return all;
  }

  /** The key hgv covers only heavy goods vehicles, and goods the light ones. */
  private static void makeLight(ObjectNode all, ObjectNode own) {
    all.withArrayProperty("access").set(0, "goods");
    if (!own.has("barred_with")) all.putArray("barred_with").add("motorcar");
    if (all.path("if_tagged") instanceof ObjectNode classes) {
      classes.properties().stream()
          .filter(it -> it.getValue().asString("").equals("hgv"))
          .forEach(it -> it.setValue(all.stringNode("goods")));
    }
  }

  private static Profile profileOf(JsonNode json) {
    String name = json.path("name").asString("");
    require(
        NAME.matcher(name).matches(),
        "a name has up to 20 small letters, digits and underscores, and begins with a letter");
    require(!TAKEN_NAMES.contains(name), "the name " + name + " is taken; choose another");
    Profile.Travel travel =
        Stream.of(Profile.Travel.values())
            .filter(it -> json.path("travel").asString("").equals(word(it)))
            .findAny()
            .orElseThrow(() -> new BadInputException("travel must be driving, cycling or walking"));
    require(
        !name.equals(Profile.CAR) || travel == Profile.Travel.DRIVING,
        "the profile car takes the traffic, so its travel must be driving");
    require(
        !name.equals(Profile.FOOT) || travel == Profile.Travel.WALKING,
        "journeys walk by the profile foot, so its travel must be walking");
    List<String> access = words(json, "access", "[a-z0-9_]+", "keys, such as hgv");
    require(!access.isEmpty(), "access must list the keys that cover this profile");
    Map<String, Double> speeds = entries(json, "speeds", it -> speed(it, "each of speeds"));
    require(!speeds.isEmpty(), "speeds must give a speed for some class of way");
    Map<String, String> ifTagged = entries(json, "if_tagged", it -> it.asString(""));
    ifTagged.forEach((kind, key) ->
        require(
            access.contains(key),
            "if_tagged gives %s the key '%s', which access lacks"
                .formatted(Numbers.shown(kind), Numbers.shown(key))));
    return new Profile(
        name,
        travel,
        access,
        words(json, "barred_with", "[a-z0-9_]+", "keys, such as motorcar"),
        size(json),
        json.has("top_speed") ? speed(json.path("top_speed"), "top_speed") : 0,
        speeds,
        speed(json.path("ferry_speed"), "ferry_speed"),
        ifTagged,
        ifTagged.isEmpty() ? 0 : speed(json.path("tagged_speed"), "tagged_speed"),
        Set.copyOf(words(json, "passes", "[^=]+", "kinds of barrier, such as gate")),
        words(json, "impassable", "[^=]+=.+", "tags, such as surface=mud"));
  }

  public static String word(Profile.Travel travel) {
    return travel.name().toLowerCase(Locale.ROOT);
  }

  /** A profile that changes only its weight still has a rating and an axle load that suit it. */
  private static Profile.Size size(JsonNode json) {
    Map<String, Double> given = entries(json, "size", it -> number(it, "each size", 0, 1000));
    requireKnown(json.path("size"), MEASURES, "size");
    double weight = given.getOrDefault("weight", 0.0);
    double axleLoad = given.getOrDefault("axle_load", 0.0);
    return new Profile.Size(
        given.getOrDefault("width", 0.0),
        given.getOrDefault("height", 0.0),
        given.getOrDefault("length", 0.0),
        weight,
        Math.max(weight, given.getOrDefault("weight_rating", 0.0)),
        weight == 0 ? axleLoad : Math.min(weight, axleLoad));
  }

  private static double speed(JsonNode value, String what) {
    return number(value, what, LEAST_SPEED, MOST_SPEED);
  }

  private static double number(JsonNode value, String what, int least, int most) {
    double number = value.isNumber() ? value.asDouble(Double.NaN) : Double.NaN;
    require(
        number >= least && number <= most,
        "%s must be a number from %d to %d".formatted(what, least, most)
            + (value.isMissingNode() ? "" : ", not " + Numbers.shown(value.toString())));
    return number;
  }

  private static List<String> words(JsonNode json, String field, String form, String wanted) {
    JsonNode list = json.path(field);
    require(
        (list.isMissingNode() || list.isArray())
            && list.valueStream().allMatch(it -> it.isString() && it.asString().matches(form)),
        field + " must be a list of " + wanted);
    return list.valueStream().map(JsonNode::asString).toList();
  }

  private static <T> Map<String, T> entries(
      JsonNode json, String field, Function<JsonNode, T> reader) {
    JsonNode object = json.path(field);
    require(object.isMissingNode() || object.isObject(), field + " must be a JSON object");
    return object
        .propertyStream()
        .collect(
            Collectors.toUnmodifiableMap(Map.Entry::getKey, it -> reader.apply(it.getValue())));
  }

  private static void requireKnown(JsonNode object, List<String> names, String what) {
    for (String name : object.propertyNames()) {
      require(
          names.contains(name),
          "%s has no field '%s'; it has %s"
              .formatted(what, Numbers.shown(name), String.join(", ", names)));
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadInputException(otherwise);
    }
  }
}
