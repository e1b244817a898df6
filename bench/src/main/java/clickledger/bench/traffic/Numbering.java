package clickledger.bench.traffic;

import java.math.BigInteger;

/** How the numbers of ads and advertisers, which count from 1, become their ids. */
public enum Numbering {
    /** The id is the number. */
    DENSE,
    /** The ids are scattered over 63 bits. */
    RANDOM;

    private static final long FACTOR = 0x3F58476D1CE4E5B9L;
    private static final long INVERSE =
            BigInteger.valueOf(FACTOR).modInverse(BigInteger.TWO.pow(63)).longValue();

    long idOf(long number) {
        return this == DENSE ? number : scramble(number, FACTOR);
    }

    long numberOf(long id) {
        return this == DENSE ? id : scramble(id, INVERSE);
    }

    /** The same steps with the inverse factor undo it. Only zero gives zero. */
    private static long scramble(long value, long factor) {
        long product = (value * factor) & Long.MAX_VALUE;
        return ((product ^ (product >>> 32)) * factor) & Long.MAX_VALUE;
    }
}
