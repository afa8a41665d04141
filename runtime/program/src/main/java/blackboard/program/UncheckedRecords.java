package blackboard.program;

import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes a copy of a program whose records accept any values, so that its key and row functions can
 * be tried on the made-up tuples that its constructors refuse.
 */
final class UncheckedRecords {
  private UncheckedRecords() {}

  static ProgramCode of(ProgramCode code) {
    Map<String, byte[]> files = code.files();
    return new ProgramCode(
        code.main(),
        name -> Optional.ofNullable(files.get(name)).map(UncheckedRecords::rewrite),
        code.isEarlyEdition());
  }

  private static byte[] rewrite(byte[] file) {
    ClassModel type = ClassFile.of().parse(file);
    List<RecordComponentInfo> fields =
        type.findAttribute(Attributes.record()).map(it -> it.components()).orElse(List.of());
    if (fields.isEmpty()) return file;
    var canonical =
        MethodTypeDesc.of(
            CD_void, fields.stream().map(RecordComponentInfo::descriptorSymbol).toList());
    return ClassFile.of()
        .transformClass(
            type,
            (builder, element) -> {
              if (element instanceof MethodModel method
                  && method.methodName().equalsString(INIT_NAME)
                  && method.methodTypeSymbol().equals(canonical)) {
                builder.withMethodBody(
                    INIT_NAME,
                    canonical,
                    method.flags().flagsMask(),
                    body -> assign(type.thisClass().asSymbol(), fields, body));
              } else {
                builder.with(element);
              }
            });
  }

  private static void assign(ClassDesc record, List<RecordComponentInfo> fields, CodeBuilder body) {
    body.aload(0).invokespecial(ClassDesc.of(Record.class.getName()), INIT_NAME, MTD_void);
    for (int i = 0; i < fields.size(); i++) {
      ClassDesc type = fields.get(i).descriptorSymbol();
      body.aload(0)
          .loadLocal(TypeKind.from(type), body.parameterSlot(i))
          .putfield(record, fields.get(i).name().stringValue(), type);
    }
    body.return_();
  }
}
