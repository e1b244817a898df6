package clickledger.core.clicks.verdicts;

/** Hears of each click that turns void, or stops being void, and of the {@link VerdictStory#turnAt turn} of that. */
public interface VoidChanges {
    /** For a replay: the ledger has had its changes already, or gets them from the recount. */
    VoidChanges UNHEARD = new VoidChanges() {
        @Override
        public void voided(Charge click, long turn) {}

        @Override
        public void reinstated(Charge click, long turn) {}
    };

    void voided(Charge click, long turn);

    void reinstated(Charge click, long turn);
}
