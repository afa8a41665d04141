package blackboard.program;

import blackboard.api.Field;
import blackboard.program.budget.Checks;
import blackboard.program.budget.ProgramLoader;
import blackboard.program.bytecode.Formula;
import blackboard.program.bytecode.LambdaSite;
import blackboard.program.bytecode.MemberRef;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The code that gives a type's tuples their keys and rows. Where two programs' code is provably
 * alike, a deploy need not hold the space and try every stored tuple.
 *
 * @param site the call that declared the type
 */
record PlaceCode(TupleType type, Field<?, ?> key, LambdaSite site) {
  /** False also if the code cannot be followed, or either program could refuse a stored tuple. */
  boolean isLike(PlaceCode other) {
    return type.keying().isInteger()
        && type.keyClass() == other.type.keyClass()
        && type.hasRows() == other.type.hasRows()
        && decodesPlainly()
        && other.decodesPlainly()
        && areEqual(keyFormula(), other.keyFormula())
        && (!type.hasRows() || areEqual(rowFormula(), other.rowFormula()));
  }

  private static boolean areEqual(Optional<Formula> one, Optional<Formula> other) {
    return one.isPresent() && one.equals(other);
  }

  private Optional<Formula> keyFormula() {
    return Accessors.describe(key)
        .filter(lambda -> lambda.getCapturedArgCount() == 0)
        .flatMap(it ->
            formula(
                new MemberRef(
                    it.getImplClass(), it.getImplMethodName(), it.getImplMethodSignature()),
                it.getImplMethodKind()));
  }

  /** A table's row function is the last argument of its declaration. A bag's is not. */
  private Optional<Formula> rowFormula() {
    Optional<DirectMethodHandleDesc> method = site.code().map(LambdaSite.Code::method);
    return method
        .filter(it -> !type.isBag() && it.invocationType().parameterCount() == 1)
        .flatMap(it -> formula(MemberRef.of(it), it.refKind()));
  }

  private Optional<Formula> formula(MemberRef method, int kind) {
    return kind == MethodHandleInfo.REF_invokeStatic
            || Formula.isOfRecord(method, type.recordClass())
        ? Formula.of(method, type.recordClass(), site::bodyOf)
        : Optional.empty();
  }

  /** Only a program's own loader is sure to have the very bytes that run. */
  private boolean decodesPlainly() {
    return site.caller().getClassLoader() instanceof ProgramLoader
        && decodesPlainly(type.recordClass(), new HashSet<>());
  }

  /** Whether every record within a type just stores what its constructor is given. */
  private static boolean decodesPlainly(Type type, Set<Type> seen) {
    if (!seen.add(type)) {
      return true;
    }
    return !(type instanceof Class<?> it && it.isRecord() && !onlyStores(it))
        && partsOf(type).allMatch(part -> decodesPlainly(part, seen));
  }

  private static Stream<? extends Type> partsOf(Type type) {
    return switch (type) {
      case ParameterizedType it ->
          Stream.concat(Stream.of(it.getRawType()), Stream.of(it.getActualTypeArguments()));
      case GenericArrayType it -> Stream.of(it.getGenericComponentType());
      case Class<?> it when it.isArray() -> Stream.of(it.componentType());
      case Class<?> it when it.isRecord() ->
          Stream.of(it.getRecordComponents()).map(RecordComponent::getGenericType);
      case Class<?> it when it.isSealed() -> Stream.of(it.getPermittedSubclasses());
      default -> Stream.empty();
    };
  }

  private static boolean onlyStores(Class<?> record) {
    return Sieve.canonicalConstructor(record)
            .filter(code -> code.stream().allMatch(PlaceCode::isPartOfStoring))
            .isPresent()
        && Sieve.storedAsGiven(record).size() == record.getRecordComponents().length;
  }

  private static boolean isPartOfStoring(CodeElement element) {
    return switch (element) {
      case LoadInstruction _ -> true;
      case InvokeInstruction call -> call.owner().asInternalName().equals("java/lang/Record");
      case Instruction it ->
          it.opcode() == Opcode.PUTFIELD || it.opcode() == Opcode.RETURN || Checks.isCheck(it);
      default -> true;
    };
  }
}
