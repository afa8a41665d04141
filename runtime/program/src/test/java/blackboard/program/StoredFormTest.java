package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Position;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A tuple's key, its row and what it matches follow from its stored bytes. */
class StoredFormTest {
  record Chat(Set<String> members) {}

  record User(String email) {
    @Override
    public String email() {
      return email.toLowerCase(Locale.ROOT);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Tuples may hold arrays.
  record Sample(long id, double[] values) {}

  static final class Tables implements Program {
    @Override
    public void define(Rules rules) {
      var names = rules.hashed(String.class);
      rules.table(
          Chat.class,
          names,
          chat -> String.join("+", chat.members()),
          chat -> chat.members().iterator().next().length());
      rules.table(User.class, names, User::email);
      rules.table(Sample.class, rules.hashed(Long.class), Sample::id);
    }
  }

  private final Schema schema = Schema.of(new Tables(), null);

  private boolean matches(Record tuple, int field, Object value) {
    TupleType type = schema.type(tuple.getClass());
    var filter = new Filter(type.id(), Optional.empty(), List.of(type.equal(field, value)));
    byte[] bytes = type.codec().encode(tuple);
    return schema.sieve(type, filter).test(bytes)
        && type.matcher(filter).test(type.codec().decode(bytes));
  }

  @Test
  void aSetIsWalkedInItsStoredOrder() {
    TupleType chats = schema.type(Chat.class);
    var chat = new Chat(new LinkedHashSet<>(List.of("robert", "ann")));
    assertThat(chats.placeOf(chats.codec().encode(chat)))
        .hasValue(new Position(chats.keyOf(chat), chats.rowOf(chat)));
  }

  @Test
  void aFieldMatchesWhatItsAccessorShows() {
    assertThat(matches(new User("Ann@x"), 0, "ann@x")).isTrue();
    assertThat(matches(new User("Ann@x"), 0, "bob@x")).isFalse();
  }

  @Test
  void allNaNsInArraysMatch() {
    var computed = new Sample(1, new double[] {Double.longBitsToDouble(0xfff8L << 48)});
    assertThat(matches(computed, 1, new double[] {Double.NaN})).isTrue();
    assertThat(matches(computed, 1, new double[] {0})).isFalse();
  }

  @Test
  void halfASurrogatePairIsRefusedInDataButNotInMessages() {
    String half = "\uD83D\uDE00".substring(0, 1);
    TupleType users = schema.type(User.class);
    assertThatThrownBy(() -> users.codec().encode(new User(half)))
        .hasMessageContaining("surrogate");
    assertThatThrownBy(() -> schema.type(Chat.class).codec().encode(new Chat(Set.of(half))))
        .hasMessageContaining("surrogate");
    assertThatThrownBy(() -> users.key(half)).hasMessageContaining("surrogate");
    assertThatThrownBy(() -> users.equal(0, half)).hasMessageContaining("surrogate");
    assertThat(matches(new User("\uD83D\uDE00"), 0, "\uD83D\uDE00")).isTrue();
    assertThat(Codec.of(String.class).encode(half)).endsWith('?');
  }
}
