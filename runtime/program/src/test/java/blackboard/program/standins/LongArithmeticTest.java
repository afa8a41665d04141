package blackboard.program.standins;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.Sources;
import blackboard.program.budget.Budget;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongArithmeticTest {
  private static final String MEMBERS =
      """
      static BigInteger ones(int bits) { return BigInteger.ONE.shiftLeft(bits).subtract(BigInteger.ONE); }
      static BigDecimal far() { return BigDecimal.valueOf(7, -200_000_000); }
      static final class Money extends BigDecimal {
        Money(String text) { super(text); }
        @Override public BigDecimal add(BigDecimal other) { return super.add(other).negate(); }
      }
      """;

  @TempDir Path folder;

  private Schema load(String body) {
    return Programs.load(Sources.rule(folder, qualified(MEMBERS), "", qualified(body)), null);
  }

  private static String qualified(String code) {
    return code.replaceAll(
        "\\b(BigInteger|BigDecimal|MathContext|RoundingMode)\\b", "java.math.$1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BigInteger.TEN.modPow(ones(1_000_000), ones(1_000_000));",
        "ones(1_000_003).isProbablePrime(10);",
        "ones(50_000).nextProbablePrime();",
        "BigInteger.probablePrime(50_000, new Random(1));",
        "ones(1 << 24).gcd(new BigInteger(1 << 24, new Random(1)));",
        "BigInteger.TWO.modInverse(ones(1 << 24));",
        "ones(1 << 27).multiply(ones(1 << 27));",
        "Stream.of(ones(1 << 27), ones(1 << 27)).reduce(BigInteger::multiply);",
        "ones(1 << 27).mod(ones(1 << 26));",
        "ones(1 << 27).toString();",
        "new BigInteger(\"7\".repeat(9_000_000));",
        "new BigInteger(\"7\".repeat(9_000_000), 16);",
        "new BigDecimal(\"7\".repeat(9_000_000), MathContext.DECIMAL64);",
        "Optional.of(\"7\".repeat(9_000_000)).map(BigDecimal::new);",
        "far().setScale(2, RoundingMode.HALF_EVEN);",
        "Optional.of(BigDecimal.ONE).map(far()::add);",
        "far().toBigInteger();",
        "far().remainder(BigDecimal.TEN);",
        "BigDecimal.ONE.movePointRight(200_000_000);",
        "BigDecimal.ONE.divide(new BigDecimal(3), 200_000_000, RoundingMode.UP);",
        "BigDecimal.ONE.divide(new BigDecimal(3), new MathContext(715_827_883));",
        "BigDecimal.TWO.sqrt(new MathContext(200_000_000));",
      })
  void aCallThatWouldOutlastTheBudgetIsNotBegun(String body) {
    Schema schema = load(body);
    assertThatThrownBy(() -> Sources.run(schema))
        .isInstanceOf(Budget.Exceeded.class)
        .hasMessageContaining("arithmetic");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new BigDecimal(\"1e999999999\").setScale(2, RoundingMode.HALF_UP);",
        "new BigDecimal(\"1e-999999999\").setScale(2, RoundingMode.HALF_UP);",
        "new BigDecimal(\"1e715827883\").toBigInteger();",
        "new BigDecimal(\"1e999999999\").add(BigDecimal.ONE);",
        "new BigDecimal(\"1e999999999\").divide(new BigDecimal(3), 2, RoundingMode.UP);",
        "new BigDecimal(\"1e999999999\").remainder(new BigDecimal(3));",
        "BigDecimal.ONE.movePointRight(999_999_999);",
      })
  void aCallThatTheJdkRefusesAtOnceThrowsWhatARuleCanCatch(String body) {
    Schema schema = load(body);
    assertThatThrownBy(() -> Sources.run(schema)).isInstanceOf(ArithmeticException.class);
  }

  @Test
  void quickCallsAreLeftAsTheyAre() {
    Schema schema =
        load(
            """
            Function<BigDecimal, BigDecimal> plus = new Money("1.5")::add;
            throw new IllegalStateException(List.of(
                plus.apply(BigDecimal.ONE), Stream.<BigDecimal>of(new Money("2"), BigDecimal.ONE).reduce(BigDecimal::add),
                far().add(BigDecimal.ONE, new MathContext(2)), far().multiply(far()), BigDecimal.ONE.remainder(far()),
                new BigDecimal("1.25", new MathContext(2)).toPlainString(), new BigInteger("ff", 16).toString(2),
                BigInteger.TWO.modPow(BigInteger.valueOf(4096), ones(4096)), ones(521).isProbablePrime(10),
                ones(1 << 26).multiply(BigInteger.TEN).bitLength(), BigInteger.TEN.divideAndRemainder(ones(2))[1],
                Optional.of("12").map(BigInteger::new)).toString());
            """);
    assertThatThrownBy(() -> Sources.run(schema))
        .hasMessage(
            "[-2.5, Optional[-3], 7.0E+200000000, 4.9E+400000001, 1, 1.3, 11111111, 1, true, 67108868, 1, Optional[12]]");
  }
}
