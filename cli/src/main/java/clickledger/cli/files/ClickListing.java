package clickledger.cli.files;

import java.util.List;

/** What {@code clickledger clicks} prints. Such a file may come back as the input of another command. */
public final class ClickListing {
    public static final List<String> COLUMNS = List.of(
            "click_id",
            "advertiser_id",
            "ad_id",
            "event_time",
            "cost_micros",
            "source",
            "received_at",
            "status",
            "void");

    private ClickListing() {}
}
