package blackboard.program;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What must be checked before a space goes from one program to another.
 *
 * @param stored the layout under which the tuples were written
 * @param present none if it does not load
 */
public record ProgramChange(Layout stored, @Nullable Schema present, Schema next) {
  /** Whether the change is safe only after checks during which the space is held. */
  public boolean needsHold() {
    return !doubtedTypes().isEmpty() || gainsTiers();
  }

  /** The ids of the types whose stored tuples the next program must be tried on. */
  public List<Integer> doubtedTypes() {
    return next.types().stream()
        .filter(this::isStored)
        .filter(type ->
            !surelyStaysInPlace(type)
                || lacksConstants(type)
                || regroups(type.id())
                || becomesSeenWhole(type))
        .map(TupleType::id)
        .toList();
  }

  /** The ids of the present program's types that the next one leaves out. */
  public List<Integer> hiddenTypes() {
    return stored.types().stream()
        .map(Layout.Type::id)
        .filter(id -> presentType(id) != null && next.type(id) == null)
        .toList();
  }

  /** The next program's expiries that may remove stored rows which the present one keeps. */
  public List<RowExpiry> harsherExpiries() {
    return expiriesUnless(RowExpiry::isNoHarsherThan);
  }

  /** Those that go by another field than the present one, which stored rows may not have set. */
  public List<RowExpiry> expiriesByNewFields() {
    return expiriesUnless(RowExpiry::hasFieldOf);
  }

  private List<RowExpiry> expiriesUnless(BiPredicate<RowExpiry, RowExpiry> isLike) {
    List<RowExpiry> before = present == null ? List.of() : present.rowExpiries();
    return next.rowExpiries().stream()
        .filter(it -> isStored(it.table()))
        .filter(it ->
            before.stream()
                .noneMatch(old -> old.table().id() == it.table().id() && isLike.test(it, old)))
        .toList();
  }

  public List<TupleType> bagsThatExpireSooner() {
    return next.types().stream().filter(it -> isStored(it) && expiresSooner(it)).toList();
  }

  private boolean expiresSooner(TupleType bag) {
    Optional<Duration> before =
        Optional.ofNullable(presentType(bag.id())).flatMap(TupleType::expiryAge);
    return bag.expiryAge()
        .filter(age -> before.isEmpty() || age.compareTo(before.get()) < 0)
        .isPresent();
  }

  /** The rules with {@code at} whose triggers have ever gained a field. */
  public List<RuleDef> deadlinesThatMayBeUnset() {
    return next.rules().stream()
        .filter(rule -> rule.epochMillis() != null && isStored(rule.trigger()))
        .filter(rule -> hasEverGrown(rule.trigger()))
        .toList();
  }

  private boolean hasEverGrown(TupleType type) {
    Layout.Type its = next.layout().types().get(type.id());
    return its.required() < its.fields().size() || its.storedFields().hasExtensions();
  }

  /** The rules and expiries that only the next program has. */
  public List<String> addedPausableNames() {
    List<String> before = present == null ? List.of() : present.pausableNames();
    return next.pausableNames().stream().filter(it -> !before.contains(it)).toList();
  }

  /** The present program's rule of that name on the same fields. Its function may differ. */
  public Optional<RuleDef> presentDeadline(RuleDef rule) {
    return Optional.ofNullable(present).stream()
        .flatMap(it -> it.rules().stream())
        .filter(old -> old.name().equals(rule.name()) && old.epochMillis() != null)
        .filter(old -> old.trigger().id() == rule.trigger().id())
        .filter(old ->
            Layout.fieldsOf(old.trigger().recordClass())
                .equals(Layout.fieldsOf(rule.trigger().recordClass())))
        .findFirst();
  }

  private boolean isStored(TupleType type) {
    return type.id() < stored.types().size();
  }

  private boolean surelyStaysInPlace(TupleType type) {
    TupleType before = presentType(type.id());
    return present != null
        && before != null
        && (type.surelyPlacesLike(before)
            || next.placeCodeOf(type).isLike(present.placeCodeOf(before)));
  }

  public @Nullable TupleType presentType(int id) {
    return present == null ? null : present.type(id);
  }

  private boolean lacksConstants(TupleType type) {
    return stored.types().get(type.id()).hasConstantsBeyond(Layout.fieldsOf(type.recordClass()));
  }

  /** In runs, a lease's outputs set out as their run begins, too late for a rule that reads all. */
  public boolean becomesSeenWhole(TupleType type) {
    TupleType before = presentType(type.id());
    return next.inRuns() && type.isBag() && type.guarded() && (before == null || !before.guarded());
  }

  /** Whether a bag gains or loses its merge. */
  public boolean regroups(int type) {
    return stored.types().get(type).kind() != next.layout().types().get(type).kind();
  }

  /** Partitions can regroup only from a hold, in which nothing is sent between them. */
  public boolean gainsTiers() {
    return !next.layout().sharesInPlace().equals(stored.sharesInPlace());
  }

  /** Whether the runs that began in separate tiers must end first. */
  public boolean needsJointRuns() {
    return present != null && !present.joiners().isEmpty() && next.joiners().isEmpty();
  }
}
