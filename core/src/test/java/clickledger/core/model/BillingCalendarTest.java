package clickledger.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BillingCalendarTest {
    private static final long CREATED_MS = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();

    /** Havana, Santiago, Beirut and the Azores change their clocks at or across midnight. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UTC",
                "Asia/Tokyo",
                "America/New_York",
                "America/Havana",
                "America/Santiago",
                "Asia/Beirut",
                "Atlantic/Azores",
                "Australia/Lord_Howe",
                "Pacific/Kiritimati"
            })
    void periodsAreTheZonesCalendarDays(String name) {
        ZoneId zone = ZoneId.of(name);
        BillingCalendar calendar = BillingCalendar.of(zone, 60_000, CREATED_MS);
        LocalDate first = LocalDate.of(2026, 10, 1);
        first.datesUntil(first.plusYears(3)).forEach(day -> {
            int period = (int) day.toEpochDay();
            long startMs = day.atStartOfDay(zone).toInstant().toEpochMilli();
            assertThat(calendar.startMs(period)).as("%s", day).isEqualTo(startMs);
            assertThat(calendar.periodOf(startMs)).isEqualTo(period);
            assertThat(calendar.periodOf(startMs - 1)).isEqualTo(period - 1);
            assertThat(calendar.periodOf(startMs + 3_600_000)).isEqualTo(period);
            assertThat(calendar.firstUncutPeriod(calendar.cutMs(period) - 1)).isEqualTo(period);
            assertThat(calendar.firstUncutPeriod(calendar.cutMs(period))).isEqualTo(period + 1);
        });
    }
}
