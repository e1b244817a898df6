package clickledger.core.clicks.verdicts;

/** Hears of each click that turns void, or stops being void. */
public interface VoidChanges {
    void voided(Charge click);

    void reinstated(Charge click);
}
