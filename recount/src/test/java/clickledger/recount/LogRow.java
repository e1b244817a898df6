package clickledger.recount;

/** One row of a shard's log. Its position is its place in the list that holds it. */
sealed interface LogRow {
    long stampMs();

    String clickId();

    record Attempt(
            long stampMs,
            String clickId,
            long advertiserId,
            long adId,
            long eventTimeMs,
            long costMicros,
            String backfill)
            implements LogRow {
        Attempt(long stampMs, String clickId, long advertiserId, long adId, long eventTimeMs, long costMicros) {
            this(stampMs, clickId, advertiserId, adId, eventTimeMs, costMicros, null);
        }

        /** One of seven, so that a duplicate's mostly differs from its click's. */
        String source() {
            int number = Math.floorMod(stampMs + eventTimeMs / 3, 7);
            return number == 0 ? null : "site '" + number;
        }
    }

    record Verdict(
            long stampMs,
            String clickId,
            String verdictId,
            boolean isVoid,
            Long eventTimeMs,
            Long advertiserId,
            int version)
            implements LogRow {
        Verdict(long stampMs, String clickId, String verdictId, boolean isVoid, Long eventTimeMs) {
            this(stampMs, clickId, verdictId, isVoid, eventTimeMs, null, Rules.VERSION);
        }
    }
}
