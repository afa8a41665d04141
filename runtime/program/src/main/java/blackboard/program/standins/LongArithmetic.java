package blackboard.program.standins;

import blackboard.program.budget.Budget;
import blackboard.program.budget.Checks;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Stops a task before a call of {@code java.math} that would by itself outlast its budget, since
 * nothing can stop it inside. Each method guards the JDK's methods of its name whose receiver and
 * parameters begin with its own, and {@code make} guards constructors. Public only because {@link
 * GuardedCalls} call it.
 *
 * <p>The estimates are in seconds, and a third of what a server took, so that they refuse nothing
 * that a fast machine could finish.
 */
public final class LongArithmetic {
  /** Most numbers are smaller, and their guards should cost only a comparison. */
  private static final int SMALL_BITS = 1 << 12;

  private LongArithmetic() {}

  public static void add(BigDecimal one, BigDecimal other) {
    limit(shift((long) one.scale() - other.scale()));
  }

  public static void add(BigDecimal one, BigDecimal other, MathContext context) {
    if (context.getPrecision() == 0) add(one, other);
  }

  public static void divide(BigInteger one, BigInteger other) {
    limit(quotient(one.bitLength(), other.bitLength()));
  }

  public static void divide(BigDecimal one, BigDecimal other) {
    limit(quotient(bits(one), bits(other)));
  }

  public static void divide(BigDecimal one, BigDecimal other, RoundingMode mode) {
    divide(one, other, one.scale(), mode);
  }

  public static void divide(BigDecimal one, BigDecimal other, int scale, RoundingMode mode) {
    divide(one, other);
    limit(shift((long) scale + other.scale() - one.scale()));
  }

  public static void divide(BigDecimal one, BigDecimal other, MathContext context) {
    if (one.signum() != 0) limit(power(context.getPrecision()));
  }

  public static void divideAndRemainder(BigInteger one, BigInteger other) {
    limit(quotient(one.bitLength(), other.bitLength()));
  }

  public static void divideAndRemainder(BigDecimal one, BigDecimal other) {
    if (one.signum() != 0) limit(shift(Math.max(0, (long) other.scale() - one.scale())));
  }

  public static void divideToIntegralValue(BigDecimal one, BigDecimal other) {
    if (one.signum() != 0) limit(shift(Math.max(0, (long) other.scale() - one.scale())));
  }

  public static void gcd(BigInteger one, BigInteger other) {
    limit(euclid(Math.min(oddBits(one), oddBits(other))));
  }

  public static void isProbablePrime(BigInteger value, int certainty) {
    if (certainty > 0 && value.testBit(0)) {
      limit(modularPower(value.bitLength(), value.bitLength()));
    }
  }

  public static void make(String digits) {
    double share = digits.length() / 300_000.0;
    limit(0.45 * share * share);
  }

  public static void make(String digits, int radix) {
    double share = digits.length() * Math.log10(radix) / 300_000.0;
    limit(0.45 * share * share);
  }

  public static void mod(BigInteger one, BigInteger other) {
    limit(quotient(one.bitLength(), other.bitLength()));
  }

  public static void modInverse(BigInteger value, BigInteger modulus) {
    limit(euclid(oddBits(modulus)));
  }

  public static void modPow(BigInteger base, BigInteger exponent, BigInteger modulus) {
    if (base.bitLength() > 1) limit(modularPower(oddBits(modulus), exponent.bitLength()));
  }

  public static void movePointLeft(BigDecimal value, int places) {
    if (value.signum() != 0) limit(shift(Math.min(0, (long) value.scale() + places)));
  }

  public static void movePointRight(BigDecimal value, int places) {
    if (value.signum() != 0) limit(shift(Math.min(0, (long) value.scale() - places)));
  }

  public static void multiply(BigInteger one, BigInteger other) {
    limit(product(one.bitLength(), other.bitLength()));
  }

  public static void multiply(BigDecimal one, BigDecimal other) {
    limit(product(bits(one), bits(other)));
  }

  public static void nextProbablePrime(BigInteger value) {
    probablePrime(value.bitLength());
  }

  public static void pow(BigDecimal base, int exponent, MathContext context) {
    double digits = 0.3 * (bits(base) - 1) * Math.abs((double) exponent);
    limit(power(context.getPrecision() == 0 ? digits : Math.min(digits, context.getPrecision())));
  }

  public static void precision(BigDecimal value) {
    limit(square(bits(value) / 3.0));
  }

  public static void probablePrime(int bits) {
    limit(0.3 * Math.pow(Math.max(0, bits) / 3072.0, 4));
  }

  public static void remainder(BigInteger one, BigInteger other) {
    limit(quotient(one.bitLength(), other.bitLength()));
  }

  public static void remainder(BigDecimal one, BigDecimal other) {
    if (one.signum() != 0) limit(shift(Math.max(0, (long) other.scale() - one.scale())));
  }

  public static void round(BigDecimal value) {
    limit(square(bits(value) / 3.0));
  }

  public static void setScale(BigDecimal value, int scale) {
    if (value.signum() != 0) limit(shift((long) scale - value.scale()));
  }

  public static void sqrt(BigInteger value) {
    limit(square(value.bitLength() / 4.0));
  }

  public static void sqrt(BigDecimal value, MathContext context) {
    if (value.signum() != 0) limit(power(context.getPrecision()));
  }

  public static void sqrtAndRemainder(BigInteger value) {
    limit(square(value.bitLength() / 4.0));
  }

  public static void stripTrailingZeros(BigDecimal value) {
    limit(3 * square(bits(value)));
  }

  public static void subtract(BigDecimal one, BigDecimal other) {
    limit(shift((long) one.scale() - other.scale()));
  }

  public static void subtract(BigDecimal one, BigDecimal other, MathContext context) {
    if (context.getPrecision() == 0) add(one, other);
  }

  public static void toBigInteger(BigDecimal value) {
    setScale(value, 0);
  }

  public static void toBigIntegerExact(BigDecimal value) {
    setScale(value, 0);
  }

  public static void toEngineeringString(BigDecimal value) {
    limit(3 * square(bits(value)));
  }

  public static void toPlainString(BigDecimal value) {
    toString(value);
    if (value.signum() != 0 || value.scale() > 0) Checks.length(Math.abs(value.scale()), 1);
  }

  public static void toString(BigInteger value) {
    limit(3 * square(value.bitLength()));
  }

  public static void toString(BigDecimal value) {
    limit(3 * square(bits(value)));
  }

  private static int bits(BigDecimal value) {
    return value.unscaledValue().bitLength();
  }

  /** The JDK deals with factors of two apart, and quickly. */
  private static int oddBits(BigInteger value) {
    return value.bitLength() - value.getLowestSetBit();
  }

  /** The JDK multiplies by Toom and Cook's method, in three parts. */
  private static double square(double bits) {
    return bits < SMALL_BITS ? 0 : 0.45 * StrictMath.pow(bits / (1 << 23), 1.465);
  }

  private static double product(double bits, double otherBits) {
    double fewer = Math.min(bits, otherBits);
    return fewer < SMALL_BITS ? 0 : square(fewer) * Math.max(bits, otherBits) / fewer;
  }

  private static double quotient(double bits, double divisorBits) {
    return 2 * product(bits - divisorBits, divisorBits);
  }

  /** Moving the point takes a power of ten, and the JDK at once refuses one that cannot fit. */
  private static double shift(long places) {
    return 3 * Math.abs(places) >= Integer.MAX_VALUE ? 0 : power(Math.abs((double) places));
  }

  private static double power(double digits) {
    return square(1.2 * digits);
  }

  private static double euclid(double bits) {
    double share = bits / (1 << 18);
    return 0.5 * share * share;
  }

  private static double modularPower(double modulusBits, double exponentBits) {
    double share = modulusBits / (1 << 14);
    return 0.6 * share * share * exponentBits / (1 << 14);
  }

  private static void limit(double seconds) {
    if (1000 * seconds > Budget.CPU_MILLIS) {
      throw new Budget.Exceeded(
          "arithmetic on numbers this large would take over %d ms of processor time"
              .formatted(Budget.CPU_MILLIS));
    }
  }
}
