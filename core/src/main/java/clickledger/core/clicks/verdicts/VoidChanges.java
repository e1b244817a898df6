package clickledger.core.clicks.verdicts;

/** Hears of each click that turns void, or stops being void. */
public interface VoidChanges {
    /** For a replay: the ledger has had its changes already, or gets them from the recount. */
    VoidChanges UNHEARD = new VoidChanges() {
        @Override
        public void voided(Charge click) {}

        @Override
        public void reinstated(Charge click) {}
    };

    void voided(Charge click);

    void reinstated(Charge click);
}
